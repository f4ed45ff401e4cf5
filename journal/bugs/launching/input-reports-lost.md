# A changed input was not seen, because its report or its note was lost

- **Found by:** A tester of the operator's tools, and one with a user's real work.
- **How it showed:** In six ways, a job went on with a changed input and gave 0.

| When | Cause | Fix |
| --- | --- | --- |
| Ranks ran in a container | They could not open the launcher's pipe under `/proc` | The pipe has a name in the cluster's folder |
| A rank opened 100,000 files | A report was dropped if the pipe was full | The rank waits for room |
| The job named no hosts | Notes lay in each host's own folder, and went with it | They lie in the shared folder, however the hosts were named. One that an earlier version has left is still read |
| A host was silent, or had been drained | Nobody compared its note before the ranks started elsewhere | Rank 0's host compares the note of every host that has no ranks |
| A launcher was paused and then lost | Its ranks had saved work from a file that was in no note | A restore and a first step wait until the note is saved |
| A file was opened by `std::fstream` | Only under Fortran was a file that is open for both an input if it was closed unchanged | That holds in every language. A `dup` or a shared mapping counts as a write |

- **What failed:** For that wait, the launcher first locked the pipe from each read until the next save. While it digests many small files it is hardly ever unlocked, so a rank could starve. Now the rank asks, and the launcher locks the byte that the question names.
- **What it broke:** A tester of this fix had a job refused for its own output. A restart had opened that for both and closed it, which brought back the stamp from before the job wrote it. The close now takes the stamp of its own opening.
- **And:** Ranks knew the pipe by its exact mode, so a `chmod -R` over the folder silenced them. A pipe with a name now needs only to be a pipe.
- **Test:** `launch.input_files`, `launch.input_files.hosts` and `launch.same_job`.
- **Cost:** Two questions for each process, each with one synced write if the note has changed. A stopped launcher holds up its ranks' restore and first step. On a busy machine, to open a file for both and close it unchanged took 200 to 420 µs in place of 40 to 70, in three runs. Opening to read, and a restore with its first checkpoint, were within the noise.
