# An attempt whose input was refused saved a step that was made from zeros

- **Found by:** An independent test of the launcher's fixes.
- **How it showed:** A program mapped the file that stood in for its standard input, or read it from another process group, and made a
  checkpoint before the launcher had ended it. With the right input the job then finished with other bits. The loss of the one host that had
  the input was enough.
- **Cause:** The first such file gave zeros, and relied on a signal or on the launcher's next look to stop the rank.
- **Fix:** The file is made with an access time of zero, a pipe has one byte, and ranks are told their paths. The library looks at that before each checkpoint,
  and ends a rank if the file has been used. Refusing the attempt outright was set aside: a program that reads its input only at step 0 may
  move to a host that lacks it.
- **Test:** `launch.input`: `test_nothing_that_is_made_from_a_refused_file_reaches_a_checkpoint` and the test after it.
- **Cost:** One `stat` in each checkpoint, while an input is refused.
