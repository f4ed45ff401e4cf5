# Doctor measured the folder's disk, and not the data's

**Found by** an independent tester of the keepers.

**How it showed.** With each `node-I/data` linked to a full disk, doctor said that 70 GiB were free. Writes then timed out.

**Cause.** It timed syncs and asked for room only in the cluster's folder.

**Fix.** It checks each file system that holds the data of this machine's nodes, for those nodes' share.

**Test.** `test_doctor_checks_the_disk_that_any_nodes_data_is_linked_to` in `folders`.

**Cost.** Nine syncs for each such file system.
