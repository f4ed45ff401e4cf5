# More inputs that no launcher compared

- **Found by:** The project's own list of limits, and a reading of the fix for [lost reports](input-reports-lost.md).
- **How it showed:** A job went on with a changed input, and gave 0.

| Case | Now |
| --- | --- |
| Hosts share no folder, and the reader's is lost | Rank 0's host keeps its digests in eight control pages too, which hold about 300 files. The next host of rank 0 compares them. All hosts' notes would not fit |
| The file was open for both and never closed, as Fortran leaves a namelist | If it is unchanged when the run ends, it is an input from then on. No rank is left that could write it |
| `--continue` by hand | It accepts the files, as the manual says, and names those that have changed |

- **Test:** `launch.input_files`, `launch.input_files.hosts` and `launch.same_job`.
- **Cost:** Where the folder for notes is on no network file system, rank 0's host reads and writes a control page in each attempt, and rank 0's first step waits for the digests of its files of up to 1 MB.

## What no rule can tell

Each of these has a sound twin with the same calls. `launch.unseen_changes` runs both of each pair.

| Goes on wrongly | Sound twin |
| --- | --- |
| A namelist was removed, and the restart takes the defaults | A wrapper's file that is there only at the first start |
| A file that is open for both is edited while the job runs | The rank writes it. Writes are not seen, and many go past libc |
| A module is found in another folder after the restore | The program's next phase has its own module of that file name |
