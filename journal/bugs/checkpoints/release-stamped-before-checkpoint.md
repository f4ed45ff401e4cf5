# A restore hid a cut section whose holder mapped through one node and locked through another

**Found by** an independent test of the core.

**How it showed.** The lock's node was off the network for 0.3 s while another process's checkpoint was committed. The holder stored once more, and unlocked. After a restore the lock gave `FDSM_OK` over half a section.

**Cause.** The mapping's node knew of the checkpoint, and saved the last store as a later one. The lock's node did not, and its table had the release as part of the checkpoint. The process was the only way between the two, and carried no era.

**Fix.** Once the stores are saved, the library takes the era from the mapping's node to the lock's: before an unlock, and when the mapping's handle is detached. Holding back unlocks while the block is `keeping` would have missed the checkpoints of a `resumable` block.

**Test.** `client_cut_off`.

**Cost.** Two more local requests in an unlock, only where the mapping and the lock are on different nodes.
