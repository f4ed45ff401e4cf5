# A power cut emptied files from before the checkpoint

- **Found by:** A tester of the library, on a loop device that was shut down.
- **How it showed:** Ten files, one for each step, were empty after `--continue`, with status 0. So were a closed PnetCDF file, and the end of a finished job's prefix.
- **Cause:** Only kept files and those of NetCDF and HDF5 were synced, and an exit synced only single kept files.
- **Fix:** A checkpoint, a detach and an exit sync each file system on which the rank has opened a file for writing, and each file that it holds. See [the decision and its costs](../../restoring-in-place.md#syncs).
- **Test:** `output.power_cuts`.
- **Cost:** A rank that opens a file between two checkpoints waits for other programs' unsynced data on that file system.
