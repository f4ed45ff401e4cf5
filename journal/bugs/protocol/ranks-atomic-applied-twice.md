# An atomic of a rank's second thread was applied before its job's restore, and again after it

- **Found by:** an independent test of the core.
- **How it showed:** With no fault, the results of threads that added to one word beside a restore had a gap.
- **Cause:** The restore dropped the version with the add's receipt, and the node sent it again as after any reset.
- **Fix:** Once all ranks have come, each node holds back new writes and waits for those under way. No shard is put back until all nodes have done so.
  Answering `FDSM_UNKNOWN` was tried first, but fails such programs at any restore, even a first one that undoes nothing.
- **Test:** `test_an_atomic_of_another_thread_is_applied_once_beside_its_restore`.
- **Cost:** Other threads' stores and writes wait for the restore.
