# An attach waited for good for the job record's shard

- **Found by:** An independent tester of limits.
- **How it showed:** After a power cut nine of ten nodes returned. `fdsm_attach` hung, although the program's page had all its keepers. There was no handle yet to give a timeout.
- **Cause:** `Participant::enter_alone` read the job record with no limit.
- **Fix:** It gives `FDSM_UNAVAILABLE` after 20 s or 16 leases, with the cause.
- **Not built:** Going on without the record. Only it says whether a restore or a load was half done, and to which checkpoint a write belongs. So the program's page still cannot be used until that shard serves.
- **Test:** `client_node_limits`.
- **Cost:** A program outside a job that starts over 20 s before its cluster's other hosts must attach again.
