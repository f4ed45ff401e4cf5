# A kept file lost lines that were still in a relay's pipe

- **Found by:** Independent testers of kept files and of clients.
- **How it showed:** The kept file was the job's output, under `--label` or `mpirun`. The relay was paused over a checkpoint, and a later restart lost ten lines.
- **Cause:** The file was measured before the lines had reached it.
- **Fix:** A checkpoint is refused if an ancestor's standard stream is the file, the rank's is not, and the rank does not have it open. So it is if a chain of pipes leads from the rank to a process that has the file open, as with `tee` or `popen`.
- **Other options:** Two were built, as a model's own calls, and run with a kill under both relays. Waiting for an empty pipe and a sleeping relay worked only with `>>`: with `>` the relay keeps its offset, and the cut left a hole of zeros. It also lost the saved part of an unfinished line, which the labeller holds back. Giving the rank the file as its standard output dropped the labels, and with `>` the relay wrote another rank's lines over it.
- **Test:** `output.writers`, `test_a_log_that_is_the_jobs_output_*` and `test_a_log_that_a_pipeline_*`.
- **Cost:** Such a rank must open the file itself. If it does not hold the file open, /proc is searched at the file's first checkpoint and once more when it has grown. A relay on another host is not seen.
