# An endless hold was accepted

- **Found by:** An independent tester of guards and limits.
- **How it showed:** With `--tune hold=1000000h` the job hung.
- **Cause:** The setting had no bound.
- **Fix:** The option is refused above a tenth of the lease. A description that has a longer hold already still opens.
- **Test:** `launch.run`.
- **Cost:** None.
