# A batch job went on unasked with other input files

- **Found by:** The list of known bugs.
- **How it showed:** A job was cancelled, its namelist was edited, and it was submitted again. It went on from the old checkpoint, with status 0. So did a requeue, a unit and a restart.
- **Cause:** Nothing compared files, since [the launcher's guesses](../../continue-only-when-asked.md) had been removed. Those watched nearby folders, and could not tell who had read or written a file.
- **Fix:** The library reports each file that a rank opens, if the launcher asks for that. Rank 0's launcher notes a digest of those that are only read. A difference refuses a start that nobody has vouched for. Sameness allows nothing that was refused before.
- **Not chosen:** Requiring `--continue` of each submission. That ends the manual's way of going on, and does nothing for a requeue.
- **Mended after an independent test:** A spent `--fresh` that loaded a copy compared nothing. A file with no digest yet counted as changed, and so did output that a rank's command had written. A file behind a rank's own link was not compared.
- **Built, and taken back:** The same check at a restart within a run. It ended sound jobs whose output is written out of the library's sight.
- **Test:** `archive.going_on.inputs` and `launch.submissions`, which failed before.
- **Cost:** A few system calls for each open, and one more reading of each input, in batch jobs and units only. A file that has been copied anew is read again before the start. One that ranks read and only another host or program writes now needs `--continue`.
- **Still open:** `unseen-input-changes`. A wrapper's reads would need a preloaded library or a tracer in every process.
