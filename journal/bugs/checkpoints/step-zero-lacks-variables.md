# Step 0 had the block and the kept files, but no variables

**Found by** a tester of users' programs, and a tester of the library.

**How it showed.** A model drew a seed, protected it, and filled the block or headed its log from it. It was killed before its first checkpoint after step 0. The restart had the first attempt's block and log with the second's seed, and ended with status 0.

**Cause.** A job's first restore took step 0 without asking the ranks for their copies.

**Fix.** It asks, if anything else of the set-up would outlast the attempt. When it asks depends on what a kill must not cost.

| the set-up has | the copies are taken | a kill meanwhile |
| --- | --- | --- |
| Changed the block | Before step 0 is cut | Ends the job with the cause, as it did before |
| Only written to kept files | After an empty step 0 is saved, which is then taken again | Restarts the job with nothing of that set-up |
| Done neither | Never | Restarts the job |

Copying first in both cases was tried. The copies are then the job's first change to the block, and a kill ended a job that used to start again. Copying last in both leaves a time in which step 0 has the block alone.

**Test.** `tests/private_state/test_step_zero.py`.

**Cost.** Such a job saves its variables once more. The second kind also makes one more commit.

**Still open,** as `step-zero-outruns-files`. A kept file is tied to step 0 only as the restore puts it back. After a kill between the commit and then, the file has the second attempt's set-up. The cure is a record of each file in step 0, whose note must count only once that is committed.
- **A test that changed:** In `job.memory`, an early variable's first step used to be synced, which timed a checkpoint and put the next far off. Step 0 now has that variable, so the first synced checkpoint came within a second, at any step. The program now takes the one at step 1 itself.
