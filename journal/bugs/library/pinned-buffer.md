# A store to a page that was pinned behind the library's back is lost (open)

- **Found by:** the project's own review of ways round the mapping.
- **How it showed:** A program registers a part of the block with `io_uring` by a raw call. Another node takes the page,
  and a later read into the buffer succeeds but never shows.
- **Cause:** A pin holds the frame, not the address, so it outlasts both write protection and the hole that the node
  punches.
- **Fix:** None was found. Pinning a writable page causes no fault and no event. `VmPin` counts only some pins and gives
  no address, so it cannot tell the block from MPI's own buffers, and a frame's count needs privilege. Memory that
  refuses pins, such as `memfd_secret`, has no userfaultfd. Calls by name are refused already, and [MPI's receives and GPUs](../../closing-pins.md) are seen to.
- **Why none is possible:** To its node and its library, a program with a pin looks like one without, until the device stores. That store passes no page table, and
  may come at any time. So the node would have to keep every page that was ever writable, and no other could have it. Holding on to the old
  frame and watching it would only report the store after others had read past it. A seccomp filter sees no addresses inside a driver's `ioctl`. Trapping raw calls [was tried, and failed](../../containing-raw-calls.md#two-more-attempts).
- **Test:** `Escapes.AStoreToABufferThatWasPinnedBehindTheLibrarysBackIsKeptOrRefused`, which is expected to fail.
- **Cost:** None.
