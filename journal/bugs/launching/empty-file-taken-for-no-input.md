# A standard input with the size zero was replaced by /dev/null

- **Found by:** An independent test of the launcher's fixes.
- **How it showed:** A file of /proc, or one that grew after the start, gave the rank nothing. A named pipe ends with its first writer.
- **Cause:** The launcher judged a file by its size. It passes a pipe on through one of its own, and closes that at the first end.
- **Fix:** Such a file is given as it is. For the pipe, see [named-pipe-ends-early.md](named-pipe-ends-early.md).
- **Test:** `launch.input`: `test_a_file_with_the_size_zero_is_not_taken_for_no_input` and the test after it.
- **Cost:** None.
