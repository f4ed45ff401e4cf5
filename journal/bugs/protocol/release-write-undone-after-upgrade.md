# A job that 0.2.0 had given up undid a later write after the upgrade

Status: fixed. What was left went with [continue-only-when-asked.md](../../continue-only-when-asked.md): a job of 0.2.0 needs `--resume` once.

- **Found by:** the project's own review.
- **How it showed:** Under 0.2.0 a job failed, `dump --restore` gave it up, and another process wrote. After the upgrade the same command
  resumed with no option, and its restore undid that write.
- **Cause:** 0.2.0 noted no such writes, and its record was read as that of a job which still holds the block.
- **Fix:** Its record does show that a job that lent was given up: nothing else settles the last attempt of an unfinished one. Such a block is
  taken for written, so the command needs `--resume`.
- **A bug of that fix:** At first any earlier attempt that had lent counted. An independent test showed that a later one with `--no-lending` was then
  taken for given up, so that others could checkpoint its half-done step. `SecondFormat.*` shows it.
- **What is left:** A job whose last attempt did not lend, or was not given up, has the same record whether or not others wrote. To refuse them all would
  refuse every resumption after an upgrade.
- **Test:** `test_a_job_that_was_given_up_does_not_undo_a_later_write_unasked` of `job.released`, and `write-under-release-undone`.
- **Cost:** Such a job needs `--resume` even if nobody has written.
