# A job that used the block before its restore could not be resumed with other arguments

Status: replaced by [job-record-state-machine.md](../../job-record-state-machine.md).

**Found by** an independent test of clients' histories.

**How it showed.** After a power cut, each `--resume` with a larger step count met a lost page and ended with "never called fdsm_restore".

**Cause.** Another command line made the launcher forget that the job restores.

**Fix.** The same program on as many ranks, or the same command with any build and rank count, is put back to the checkpoint if it meets a lost page. Any other may be a viewer that wants the block as it stands, so it still fails, and the message now names `fdsm dump --restore`. Looking for `fdsm_restore` among a program's symbols was set aside: one executable is often both model and viewer, and a wrong guess undoes acknowledged writes, where the refusal loses nothing.

**Test.** `test_a_job_with_other_arguments*` and `test_so_is_*` of `launch.restarts`; the rest is the known issue `other-program-needs-restore-first`.

**Cost.** None.
