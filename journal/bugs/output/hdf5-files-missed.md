# The flush passed over some HDF5 files

- **Found by:** Independent testers of kept files and of clients.
- **How it showed:** After a kill, records from before the checkpoint were gone: in a file that only an attribute held open, with the family or split driver, and in the source of a virtual dataset.
- **Cause:** Only datasets and groups were asked for their files. A driver with no plain handle passed for h5py's. A source has no identifier.
- **Fix:** Attributes and named types are asked too. A file is left alone only under Python, and never for those two drivers. While a virtual dataset is open, each other HDF5 file is opened again for reading, which shares its state, and flushed.
- **Other options:** Telling the driver by `H5Fget_access_plist` hung beside h5py's thread, since that call runs the driver's code.
- **Test:** `output.formats`, `test_hdf5_files_*`.
- **Cost:** A look at each open dataset's layout.
