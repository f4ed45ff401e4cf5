# The note of the last run served only one command of `fdsm run`

- **Found by:** An independent tester of the operator's tools, as siblings of [a revived run](old-hosts-revive-a-replaced-run.md).
- **How it showed:** Old hosts went on with a run that `--fresh` had replaced, under `fdsm join`, and under `--resume` with other arguments. Under Slurm, a cluster that a second stage had formed was set aside as left over, and the job ended with 2 for 1002.
- **Cause:** `join` wrote the note and never read it. The note was found by the command, so it knew nothing of other stages.
- **Fix:** Both commands ask `Whereabouts::tell`. A second note says where any command last ran with that working folder and `--dir`. It decides for a run that builds on another job or a finished one, and the cluster that it names is never left over. An unfinished job still goes by its own note, so experiments that share a path on different hosts do not stop each other.
- **Test:** `archive.going_on.notes`.
- **Cost:** The next stage of one of those experiments is refused until the note is removed.
