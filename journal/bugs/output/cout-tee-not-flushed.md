# A buffer of std::cout that forwards was not flushed

- **Found by:** An independent tester of clients and their output.
- **How it showed:** With the usual tee, the log lacked the 20 steps before the checkpoint.
- **Cause:** A buffer with an empty put area was skipped.
- **Fix:** One that has a `sync` of its own is always synced.
- **Test:** `output.buffers`, `test_a_buffer_of_cout_*`.
- **Cost:** Beside other threads of the program's, it needs `FDSM_FLUSH` as other buffers do.
