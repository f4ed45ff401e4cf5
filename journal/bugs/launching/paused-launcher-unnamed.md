# A suspended launcher held the job up for ever, unnamed

- **Found by:** An independent test of the launcher.
- **How it showed:** All ranks had finished, and the other launchers waited without a word, past `--give-up-after`.
- **Cause:** Its node kept its lock, and a launcher that is not done looks like one whose ranks are at work.
- **Fix:** `launch/reports/pulse`: a launcher or `join` that is not done changes a word now and then. One whose word stands still while
  the job does is named, and given up on.
- **Test:** `launch.waits` and `launch.join`, `test_a_suspended_*`.
- **Cost:** At most 20 small writes a second in a job with several launchers, and as many reads of their page.
