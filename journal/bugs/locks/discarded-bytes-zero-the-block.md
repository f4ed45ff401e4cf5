# `recv` with `MSG_TRUNC` wrote zeros into the block

- **Found by:** an independent test of the library.
- **How it showed:** A TCP `recv` that only discards bytes replaced saved words with zeros.
- **Cause:** The library copied back as many bytes as the call returned, though TCP had written none.
- **Fix:** Such a call goes straight to the kernel.
- **Test:** `FileCalls.BytesThatTcpDiscardsLeaveTheBlockAlone`.
- **Cost:** None.
