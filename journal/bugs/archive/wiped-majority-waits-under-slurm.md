# Under Slurm, a job whose hosts were mostly wiped waited beside its archive

- **Found by:** A run of the ocean through six allocations, with changed hosts and wiped disks.
- **How it showed:** Four of the same six hosts were wiped. They waited to join the other two, which waited for their keepers.
- **Cause:** A blank host that expected an invitation left no note that it was blank.
- **Fix:** With a copy to go on from, it always does.
- **Test:** `slurm.wiped_majority`.
- **Cost:** None.
