# File and socket calls on the block were cut into pieces where that mattered

- **Found by:** independent tests of the library.
- **How it showed:** Records of 12 MB that four ranks appended were mixed. `recv` waited for more when exactly 4 MB had
  come. `send` with `MSG_ZEROCOPY` delivered wrong bytes.
- **Cause:** Every call went through a buffer of 4 MB, with one system call a piece. The kernel still held that buffer
  when a zero-copy send refilled it.
- **Fix:** A call is cut up only at a given offset, in a `FILE`, or when it writes to a pipe or socket, and never when
  it appends or is zero-copy.
- **Test:** `FileCalls.ALargeOneAtTheDescriptorsPositionIsOneCall`, `FileCalls.AZeroCopySendDeliversTheBlocksBytes`.
- **Cost:** The other calls take as much memory as they move while they last, up to the kernel's 2 GB.
