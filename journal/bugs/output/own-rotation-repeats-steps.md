# A log's rotation outlasted the steps that had made it

Status: reworked in [rotation-was-guessed.md](rotation-was-guessed.md).

- **Found by:** An independent tester of kept files. [The first answer](rotated-log.md) refused only a restart within the run, and only if the log had saved text.
- **How it showed:** After `--continue` or a relaunch, steps came twice, and a repeated rotation could overwrite saved ones. If the log was empty at the checkpoint, nothing was said.
- **Cause:** A restore did not know of the rotation.
- **Fix:** A rank's `rename` of a kept file is first noted in `.NAME.fdsm-moves`, with the renamings that had just freed its new name. Each checkpoint records the list's last entry. A restore that repeats steps takes back the later ones, the last first. Unlike the earlier attempts it searches for nothing: a file is moved only if the noted inode lies at the noted path. Any other change of the file is refused after a failure, in a new run too. After a finish nothing is taken back or refused.
- **Regressions:** An independent tester found three. A finished job's renaming was taken back once a `--resume` had failed early, so the note now names its job (`test_a_log_that_a_finished_*`). The shifts of two logs in one loop were missed, so a renumbering is now noted at once. A kill while one was taken back led to a refusal, so each entry now has its stage (both `test_so_are_those_*`). Two more followed: a copied folder's empty log was refused, and outside a job a killed program's rotation was not (`test_a_failed_jobs_folder_*`, `test_outside_a_job_*`). Those fixes took a detach, or another command's run, for a good end. Where the job record does not tell, only an exit with 0 now is one (`test_a_failed_jobs_rotation_*`).
- **What cannot be fixed:** A log that is missing at the checkpoint, and that another program then moves away (`rotated-log-repeats-steps`). Its restart finds just what it would if the step had died before making the log, and somebody else had written the other file.
- **Test:** `output.cuts`: `test_a_handlers_*`, `test_so_is_that_*`, `test_an_empty_logs_*` and `test_a_restart_that_would_rename_*`. Each failed before.
- **Cost:** One sync for each rotation, and a list that grows by its paths until the next restore. Taking one back copies the file if a new one has its name. Whoever removes a failed job's log must remove its note too. A file's record keeps its size, since the mark has a field that was not read.
