# A restore changed a file beneath NetCDF or HDF5

- **Found by:** Testers of the library and of users' programs.
- **How it showed:** A history file under a prefix, opened before the restore, lost 20 of 40 records with status 0, or could no longer be opened. So it was after a second restore.
- **Cause:** Those libraries remember what is in a file, and cannot be told that it has changed.
- **Fix:** `fdsm_keep_files` puts such files back at once, before the program opens them, so the restore finds nothing to change. The rank that does change one lists it, and a rank that has it open is refused and can write no more to it. A second restore with one open is refused before anything changes, and so is a call that keeps an open one.
- **Other options:** Comparing digests before and after the restore read each file twice more, and took another rank's late write for the restore's. Putting all files back early would undo what another rank has opened with "w".
- **Test:** `output.holders`, `output.in_place`.
- **Cost:** Three refusals, each with the saved bytes in place.
