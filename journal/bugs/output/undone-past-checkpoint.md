# A restart undid HDF5 writes from before the checkpoint

- **Found by:** An independent tester of [undo files](killed-in-a-write.md), which brought it in.
- **How it showed:** One process of a rank wrote to an open file, and another took a checkpoint. After a restart the records were gone, with status 0. To narrow that, workers had been left with an undo file only during a flush, so a kill in any other call could spoil their files.
- **Cause:** Only its own process could end an undo file.
- **Fix:** Each node hands its programs one `UndoList` in shared memory. An undo file outlasts a call only while it is listed there. Once all ranks have come to a checkpoint, each syncs the listed files of its other processes, and removes their undo files. While a checkpoint is under way, those processes can list nothing new, so it misses none. The launcher does the same for a rank that has ended well. Workers, drivers and MPI-IO all follow this one rule. Outside a job no list reaches every process that may take a checkpoint, so an undo file names its writer's last, and is not used after a later one.
- **Other options:** Ending an undo file at a dataset's flush misses writes that HDF5 does not buffer. Ending them as a rank arrives misses a write for which a later rank has waited, and drops a killed worker's undo file for a checkpoint that will never be taken. A list in /dev/shm is missed by a program in a container.
- **Still open:** `hdf5-killed-in-a-write`. Nothing stands between HDF5 and the disk in a process that has not loaded the library. An undo file that a worker begins outside a job, or while its rank is in a checkpoint, lasts for one flush or close.
- **Found since:** An independent tester showed that outside a job a model's own first `fdsm_step` voided its undo file. A restore that comes after the last write now keeps it good. The tester also showed that a checkpoint keeps a file as a killed worker has left it. That stays open. The same writes of raw data are right in a plain dataset and torn in a compressed one, and undoing them is the loss that this fix removes.
- **Test:** `output.torn_writes`: `test_a_workers_hdf5_*`, `test_a_ranks_hdf5_*`, `test_a_servers_*`, `test_outside_a_job_*`, `test_a_shared_file_goes_back_*` and `test_a_flush_syncs_*`. Each failed before.
- **Cost:** One more descriptor in a node's welcome, and 1.6 MB of addresses for each handle. A worker's overwrites are now saved as a rank's are. A checkpoint waits for a worker's flush. A listed undo file is emptied at a flush and used again, so a flush has two syncs where it had four: the old bytes before they are overwritten, and the new ones before the old are dropped. A file needs both to bear the loss of its host. On a busy machine, the median h5py `flush()` of one new chunk took 14 µs with 0.3.0, 2.5 ms with four syncs, and 1.7 ms with two.
