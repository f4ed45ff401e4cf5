# A store to a page that was pinned behind the library's back is lost (open)

- **Found by:** the project's own review of ways round the mapping.
- **How it showed:** A program registers a part of the block with `io_uring` by a raw call. Another node takes the page,
  and a later read into the buffer succeeds but never shows.
- **Cause:** A pin holds the frame, not the address, so it outlasts both write protection and the hole that the node
  punches.
- **Fix:** None was found. Pinning a writable page causes no fault and no event. `VmPin` counts only some pins and gives
  no address, so it cannot tell the block from MPI's own buffers, and a frame's count needs privilege. Memory that
  refuses pins, such as `memfd_secret`, has no userfaultfd. Calls by name are refused already.
- **Test:** `Escapes.AStoreToABufferThatWasPinnedBehindTheLibrarysBackIsKeptOrRefused`, which is expected to fail.
- **Cost:** None.
