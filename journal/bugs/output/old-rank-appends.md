# A paused rank woke, and appended after the job had gone on

- **Found by:** An independent tester of protected variables and kept files.
- **How it showed:** Two lines came twice.
- **Cause:** Only a mapping had a guard. And a node that holds no pages moves its programs' deadline on, though it is out of touch.
- **Fix:** A rank that keeps a file has a guard whenever its mapping has none. At the detach that guard gets a link of its own, so it lasts until the exit. Its deadline goes no further than its node's longest lease as a writer of the attempt, which any restore waits for.
- **Other options:** The guard alone failed in two of eight runs: the node woke, and let the rank go on before it had heard of the restart. Mapping the block, as `fdsm_protect` does, ends with the detach, and would refuse a later mapping through another handle.
- **Test:** `output.writers`, `test_a_rank_whose_node_has_lost_its_lease_*` and `test_a_rank_that_wakes_*`.
- **Cost:** A thread. Such a rank stands still while its node is out of touch. Such a rank is ended if its node is lost between its detach and its exit. A forked child that maps nothing and keeps nothing has no guard.
