# A rank of a lost attempt could write to a NetCDF or HDF5 file

- **Found by:** The fixer of kept files, as a sibling of the paused rank that appended to a log.
- **How it showed:** A rank with NetCDF loaded ran on after its node had lost its lease.
- **Cause:** Only a mapping or a kept file brought a guard.
- **Fix:** A restore or checkpoint starts the writer's guard if the rank has opened such a file, or has such a library and no mapping.
- **Other options:** Starting it inside the library's first write would wait for the loader while the gates are held.
- **Regression:** An independent tester found that a rank which had only imported h5py was ended for closing descriptors after its detach. The guard now outlasts a detach only if a file has been kept or opened (`test_a_rank_that_has_opened_no_*`). A file that is first opened after the detach [got its guard later](first-opened-after-detach.md).
- **Test:** `output.writers`, `test_a_rank_whose_node_has_lost_its_lease_*`.
- **Cost:** Such a rank stands still while its node is out of touch, and opens one more link at its detach.
