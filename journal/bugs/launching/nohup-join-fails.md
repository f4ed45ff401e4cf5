# Under `nohup`, a hang-up failed a job of `fdsm join`

- **Found by:** An independent test of the operator's tools.
- **How it showed:** The rank ignored SIGHUP and ran to its end, but the status was 129.
- **Cause:** `join` took SIGHUP although it had inherited it as ignored.
- **Fix:** It takes the same signals to stop as `run` does.
- **Test:** `launch.join`: `test_under_nohup_a_hang_up_does_not_fail_the_job`.
- **Cost:** None.
