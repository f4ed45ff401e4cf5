# A variable lost its value when its protection ended and began again, or it was renamed

- **Found by:** an independent tester of protected variables and kept files.
- **How it showed:** A routine that protects a local array ran two phases. After a kill in the second, the repeated first call took the value and
  dropped it. A second restore gave step 0 with later values. A rebuilt program ran on from first values under a new name.
- **Cause:** Ending a protection dropped both the saved and the first values. A missing name looks like a routine's first call.
- **Fix:** First values stay until a checkpoint. An entry notes whether its name had served before, and which build saved it. A value that was passed
  over unchanged, with no step, refuses the next protection with other bytes. A missing name refuses the next step while another build's value is
  unclaimed. Refusing every such new protection was rejected: a program that makes its array anew in each step does the same.
- **Test:** `Names` in `test_meanings.py`.
- **Cost:** A digest of each variable when it is protected. A build is known by its program's file, so a rename in a library goes unseen, as does one
  outside a job.
