# HDF5's mark of an open file outlasted a stop, a rollback or a lone process

- **Found by:** Testers of the library and of users' programs.
- **How it showed:** After `fdsm stop`, no reader could open a file of the latest format. A rollback brought the mark back with the copy. Outside a job, nothing cleared it after a kill.
- **Cause:** The mark was cleared only when a later attempt opened the file for writing.
- **Fix:** Writes of the superblock leave the mark out, unless the writer is SWMR. The file's lock still keeps others out. The clearing at a reopening stays for SWMR, and for files that 0.4.0 has left.
- **Test:** `output.holders` reads each file with h5py after each stop. `output.in_place` has the lone process.
- **Cost:** A comparison of eight bytes for each write.
