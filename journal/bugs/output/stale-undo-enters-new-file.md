# A new shared HDF5 file got the bytes of a removed one

- **Found by:** An independent tester of the clients. It came with [undo files](killed-in-a-write.md).
- **How it showed:** A job was ended, its file removed, and another job wrote that name through MPI-IO. After a restart it held the first job's records, with status 0. If it was smaller, its writes failed.
- **Cause:** An undo file was removed only by processes that had joined it, so the new job added to the old one.
- **Fix:** Each opening and flush removes it between the barriers, whoever has made it.
- **Test:** `output.torn_writes`, `test_a_new_shared_file_*`.
- **Cost:** One look at that name for each flush.
