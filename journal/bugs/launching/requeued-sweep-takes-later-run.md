# A requeued sweep gave its first run a later one's checkpoint

Status: its fix has given way to [a wider one](../archive/series-forgotten-with-its-folder.md).

- **Found by:** An independent tester of the operator's tools, under a real Slurm.
- **How it showed:** `for x in a b; do fdsm batch --dir run 5 ./model <$x; rm -r run; done` was requeued during b. Run a went on from b's checkpoint, and the job was COMPLETED.
- **Cause:** Only the job record knew of a series of runs, and it went with the folder.
- **Fix:** The submission's note says so too, once a start gives the command again after a finish or with another input. A later start is then refused while the last run has unfinished work. A loop that only retries one run is no series.
- **Test:** `launch.submissions`, which failed before.
- **Cost:** None.
