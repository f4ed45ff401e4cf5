# A kept file lost lines that were still in a relay's pipe

- **Found by:** Independent testers of kept files and of clients.
- **How it showed:** The kept file was the job's output, under `--label` or `mpirun`. The relay was paused over a checkpoint, and a later restart lost ten lines.
- **Cause:** The file was measured before the lines had reached it.
- **Fix:** A checkpoint is refused if an ancestor's standard stream is the file, the rank's is not, and the rank does not have it open.
- **Other options:** Waiting for the pipe to empty was worked out and not built. The labeller holds an unfinished line back, and `mpirun` has read a line long before it writes it.
- **Test:** `output.writers`, `test_a_log_that_is_the_jobs_output_*`.
- **Cost:** Such a rank must open the file itself. A relay that is no ancestor, such as `tee` or one on another host, is not seen.
