# The flush of files that MPI ranks share hung

- **Found by:** An independent tester of clients.
- **How it showed:** With no fault, a checkpoint hung if one rank had had a file of its own. A step hung if one rank's function failed.
- **Cause:** Collective flushes went in the order of ids, which differ between ranks. A rank that had failed left them out.
- **Fix:** Files are flushed in the order of their names. Shared ones come after all that can fail in one rank. A step flushes them whatever has failed, and any other call only if nothing has.
- **Other options:** Always flushing them would hang a rank that repeats a refused `fdsm_checkpoint`, since the others are already waiting at their nodes.
- **Test:** `output.formats`, `test_shared_files_*`.
- **Cost:** With a parallel library loaded, unshared files are flushed twice. Ranks must name shared files so that they sort alike.
