# A kill in a write spoilt an HDF5 or NetCDF file

- **Found by:** The fixer of kept files. The release gave it as a limit.
- **How it showed:** A file that earlier checkpoints had flushed could not be opened. Any fault will do, since a restart kills the healthy ranks. A classic file that was killed in `nc_enddef` had wrong values, with status 0. No such file was synced.
- **Cause:** HDF5 overwrites its metadata in no safe order. NetCDF moves all data when a header grows.
- **Fix:** The libraries' calls to libc are rebound. Old bytes go to an undo file, and are synced, before they are overwritten. A flush, a close or an exit with 0 removes that file. An opening in a later attempt puts the bytes back. Ranks that write through MPI-IO append to one undo file, and end it between two barriers at each flush. Checkpoints and closes sync the file.
- **Other options:** Holding writes back until the flush would lose them whenever a flush went unseen. A copy at each checkpoint would cost the file's size. The first version knew the file only by its length and its last write but one, and so cut short a file that had replaced it. It now also checks the first page, and notes each write at once. Trusting any undo file of the same run would spoil a template that the program copies at each start.
- **Test:** `output.torn_writes`.
- **Cost:** Up to four syncs for each flush of a file that has changed, and one more for each new stretch of 64 KB that it overwrites; stretches double as a write runs on. What is overwritten is written twice. One or two syncs for each close. Two barriers for each flush of a shared file. The loss of a host was not tried on a network file system. An edit by another program within a minute of the kill goes unseen if it keeps the length, the first page and the last write. For a shared file it need only not shorten it.
