# A store got into a checkpoint that had timed out

- **Found by:** an independent tester of checkpoints and timeouts.
- **How it showed:** A rank stored after `FDSM_UNKNOWN`, and a restore gave that store. It took a refused call in between, or a node that paused over
  the timeout.
- **Cause:** The node took any checkpoint call for the rank's return, before refusing it. And only the node held stores back, so a stalled one did
  not.
- **Fix:** The node seats the rank first, and changes nothing if that fails. A library that abandons the call write-protects its own mapping, and the
  node reads a process's requests before its faults. Waiting for the node's answer instead would have ignored the timeout. The later calls of one
  checkpoint always reach the node before they are given up.
- **Test:** `InAJob.test_a_refused_call_lets_no_store_into_the_checkpoint` and `test_nor_does_a_node_that_has_stalled`.
- **Cost:** A look at the channel for each batch of faults.
