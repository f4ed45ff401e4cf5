# A folder left from an abandoned history overwrote the block

**Found by** an independent test of the operator's tools.

**How it showed.** A backup was unpacked over a cluster that had grown since. `cluster add` reused the left-over folders, and the whole block went back to their data.

**Cause.** Their records had higher generations, and a node is known only by its number and the cluster's id.

**Fix.** `cluster add` refuses a number whose folder holds data. That does not help where a node of a diverged copy runs on another host: to the protocol, four
folders from before the copy and one from after it are four disks that went back in time. That has [its own entry](diverged-copy-takes-over.md).

**Test.** `test_a_node_is_not_added_on_a_folder_that_a_backup_has_left_over`.

**Cost.** None.
