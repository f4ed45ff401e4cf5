# The taking back of rotations guessed, and harmed sound programs

- **Found by:** Independent testers of [that fix](own-rotation-repeats-steps.md), and its next fixer. That one ran seven ways to rotate, with several kills each, on 0.3.0 and on the fix.
- **How it showed:**

| Case | 0.3.0 | That fix | Now |
| --- | --- | --- | --- |
| A renumbered file of a like name, beside a rotation | Left | Moved back | Left |
| A handler's backups run out | Goes on | Refused | Goes on |
| A renaming after the last checkpoint, and an end by `exec` or in a child | Right | Refused | Right, unless the new log has text too |
| A rotation just after a checkpoint, and a kill before any output | Right | Two periods in one file | Right |
| A log that was empty at the checkpoint, renamed after the step and compressed | Right | Refused | Right |
| A program puts its log away and exits with 0, and its job then fails | Right | Two periods in one file | Right |
| A rotation by way of a temporary name | A saved step may be overwritten | Refused | Right, or its repeat fails if no output had come |
| A failed job goes on outside a job | A saved step is overwritten | The same | Right |
| The reverse | The same | The same | Refused until the file is back |
| The next attempt keeps the file only after a checkpoint | The same | The same | Right |

- **Cause:** Backups were known by their names, or by the order of renamings. Every rotation was taken to belong to a step that would be repeated. The job record was believed about runs that it does not describe.
- **Fix:** A renaming is noted only if its file is the kept one, or one that a noted renaming has put there, by inode and time of birth. A restore finds all parts, and checks the first against the checkpoint, before it changes any. Where a rotation may or may not be repeated, it stays, and the program's own next `rename` decides: the saved text is then put back at the log's start.
- **Regression:** An independent tester found that a repeat overwrote the saved text if the new attempt took a checkpoint first. It is now expected until a checkpoint has a later step than the process had told of at the rotation, and more output than had come before it. A program that times its own checkpoints with no `fdsm_step`, and writes a line at each start, can still pass that too soon. Its saved text then stays in `.NAME.fdsm-saved`. The tester also found that a log which is kept late was missed after a second kill, that a repeat added a second heading, and that one to a new name found no log. Text that only repeats the saved text's start is now left out, and a missing log is made empty. The next period's rotation through a temporary name passed for a repeat, so more output now rules that out. If the part was compressed, a later step must too, since a line for each start looks the same and there is no copy (`next-rotation-refused`). A period with no output looks like a repeat too, so through a temporary name nothing is put back, and the `rename` fails. A heading alone no longer counts as output at a checkpoint. With one fixed name, a next rotation that comes before such a checkpoint gets the saved text at its start, with a notice, where 0.3.0 has only its own. A reviewer found that a kill between the shifts and the rotation lost a backup if no output had come first. Shifts of which one has made way for another are now taken back too.
- **Other options:** Undoing the whole fix lets a repeated rotation overwrite saved steps, as it does on 0.3.0 in six of the testers' twelve scripts.
- **What cannot be fixed:** These pairs make the same calls up to the restore. Both halves of each of the first two were run.
  - A rotation just after a checkpoint, and one at the next step's start. With later output, both are taken back, which joins the first's periods (`rotation-joins-periods`). With none, both stay. The second then gets an empty part if it counts its parts, and drops a backup early if it shifts them, as on 0.3.0.
  - An empty log's lost part that is named after its step, and one whose name differs each time. Both go on, and the second has steps twice (`rotated-log-repeats-steps`).
  - A backup that was removed, and one that was compressed. If a later part has its name, it counts as removed. Otherwise the restore is refused.
  - [A good end with no `exit`](lone-worker-rotation-refused.md), and a failure.
- **Test:** `output.cuts`, from `test_so_is_that_of_a_log_which_the_next_*` to `test_an_empty_logs_*`.
- **Cost:** Each `rename` of a process that keeps files reads up to 256 KB of each rotated log's list. A rotation that stays is copied to `.NAME.fdsm-saved`, where it stays until the next. Backups from before the job are not moved back. The list's format has changed, and 0.3.0 has none.
