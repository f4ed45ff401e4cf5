# An HDF5 file could not be opened after a restart

- **Found by:** An independent tester of protected variables and kept files.
- **How it showed:** With the latest format, the job ended with "file is already open for write".
- **Cause:** A flush leaves that mark, and a restart kills the writer.
- **Fix:** From a job's second attempt on, the gate of `H5Fopen` asks HDF5 to clear the mark, as `h5clear` does.
- **Other options:** Clearing the mark on disk at each checkpoint would last only until HDF5 next wrote its superblock.
- **Open:** `lone-hdf5-mark-stays`, which an independent tester found. Outside a job nothing says that the writer is dead: a live SWMR writer holds no lock either, and there the mark is all that keeps a second one out. The opening fails, and loses nothing. No fix was built.
- **Test:** `output.faults.formats`, `test_latest_hdf5`.
- **Cost:** In such an attempt, only the file's lock keeps two writers apart. A static HDF5 has no gates.
