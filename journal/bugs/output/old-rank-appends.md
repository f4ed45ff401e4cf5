# A paused rank woke, and appended after the job had gone on

- **Found by:** An independent tester of protected variables and kept files.
- **How it showed:** Two lines came twice.
- **Cause:** Only a mapping had a guard.
- **Fix:** A rank that keeps a file has a guard whenever its mapping has none. At the detach that guard gets a link of its own, so it lasts until the exit.
- **Other options:** Mapping the block, as `fdsm_protect` does, ends with the detach, and would refuse a later mapping through another handle.
- **Test:** `output.writers`, `test_a_rank_whose_node_has_lost_its_lease_*`.
- **Cost:** A thread. Such a rank is ended if its node is lost between its detach and its exit. A forked child that maps nothing and keeps nothing has no guard.
