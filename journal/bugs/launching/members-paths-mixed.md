# Members of an array got each other's paths

- **Found by:** An independent tester of the launcher, under a real Slurm.
- **How it showed:** With `--archive run1 --from 10`, every member loaded member 1's copy, and finished with a wrong result. With `FDSM_DIR=/scratch1/run2`, members 1 and 2 shared a folder, and one erased the other.
  A job that an array's member had submitted took that index, and `--continue` began at step 0 in a new folder.
- **Cause:** `--archive` became the source before the index was added. Any number in `$FDSM_DIR` counted as the index. `sbatch` passes the submitter's index on.
- **Fix:** The index is added first. The first member to keep a `$FDSM_DIR` with several numbers notes that, and others add their index. The controller says whether a job is in an array.
  An inherited index counts as part of the environment, since the program may read it. Counting only the last number of `$FDSM_DIR` was set aside: jobs in `/member2/run1` would have started over.
- **Test:** `launch.members`.
- **Cost:** An array that branches from one archive must name it with `--from-archive`.
