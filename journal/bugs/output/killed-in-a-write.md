# A kill in a write spoilt an HDF5 or NetCDF file

- **Found by:** The fixer of kept files. The release gave it as a limit.
- **How it showed:** A file that earlier checkpoints had flushed could not be opened. Any fault will do, since a restart kills the healthy ranks. A classic file that was killed in `nc_enddef` had wrong values, with status 0. No such file was synced.
- **Cause:** HDF5 overwrites its metadata in no safe order. NetCDF moves all data when a header grows.
- **Fix:** The libraries' calls to libc are rebound. Old bytes go to an undo file, and are synced, before they are overwritten. A flush, a close or an exit with 0 removes that file. An opening in a later attempt puts the bytes back, for all files of that folder, since a model may begin a new file at each start. Ranks that write through MPI-IO append to one undo file, and end it between two barriers at each flush. Checkpoints and closes sync the file.
- **Other options:** Holding writes back until the flush would lose them whenever a flush went unseen. A copy at each checkpoint would cost the file's size. The first version knew the file only by its length and its last write but one, and so cut short a file that had replaced it. It now also checks the first page, and notes each write at once. Trusting any undo file of the same run would spoil a template that the program copies at each start. An independent tester then found seven faults. An HDF5 that Python imported after fdsm went unseen until the restore, so the binding now loads the library as a global one. A shared file had no samples, so any replacement was spoilt. A sparse collective write saved all that it spanned. A worker's file went back past checkpoints, so its undo file now lasts one call. `h5clear` or `touch` cost the undo file. Each open file took two descriptors. A job that came from its archive did not know its own undo file.
- **Regression:** An independent tester found that a driver which only restores lost the records from before its program's checkpoints. An undo file now outlasts a call only once its process has taken a checkpoint (`test_what_a_driver_*`). So a rank has only a worker's protection from each start to its first checkpoint. A writer that shares the checkpoints with another program was left open, and so was MPI-IO. [A list of undo files](undone-past-checkpoint.md) has since replaced that rule. The tester also found four syncs for each of a worker's stores, since h5py drops a dataset by `H5Idec_ref`. That now counts only for a file's id (`test_a_workers_stores_*`).
- **Test:** `output.torn_writes`.
- **Cost:** Up to four syncs for each flush of a file that has changed, and one more for each new stretch of 64 KB that it overwrites; stretches double as a write runs on. What is overwritten is written twice, and needs its room again: an independent tester found that a job then fails on a disk that 0.3.0 fits. Going on with no undo file would let a full disk tear saved records, so the write fails. That is the fix's price, with an upgrade step, and loses nothing. One or two syncs for each close. Two barriers for each flush of a shared file, and two touches of its undo file for each write. One whose writer was killed over a second into a write is mended only by hand. The loss of a host was not tried on a network file system. An edit by another program after the kill goes unseen if it keeps the length and eight samples.
