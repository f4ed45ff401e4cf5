# An undo file took a torn HDF5 file for whole

- **Found by:** An independent tester of the clients. It came with undo files that last for one call.
- **How it showed:** A worker was killed in h5py's `close()`, and saved records of a compressed dataset could not be read: 2 of 45 random kills, against none of 75 with 0.3.0.
- **Cause:** h5py first drops the dataset, which rewrites a chunk in place. The undo file began after that, so it undid only the index that would have mended the file.
- **Fix:** A rank's processes now have [an undo file from their first write](undone-past-checkpoint.md). Where there can be none, a flush or close begins none either once bytes have been overwritten.
- **Test:** `output.torn_writes`, `test_a_close_*`, for a worker and outside a job.
- **Cost:** Such a flush is as open to a kill as in 0.3.0.
