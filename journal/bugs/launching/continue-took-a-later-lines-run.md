# After a requeue, `--continue` took a later line's run

- **Found by:** An independent test of `--continue`, by reading.
- **How it showed:** A script gave one command with `--continue`, and then with `--fresh` and other inputs. After a requeue the first line went on from the second's checkpoint, with status 0.
- **Cause:** A run with `--continue` was not counted among its batch job's runs, and the option waived the check for several.
- **Fix:** It is counted, and does not waive it. `--resume` or a new submission goes on.
- **Missed at first:** A later line that carried on from the first with `--resume` erased nothing, and was not counted. Now any run that follows a finished one, or another command, is.
- **Test:** `launch.resuming`, `test_nor_for_a_later_run_of_the_same_command_in_its_script` and the next two.
- **Cost:** A script that skips its finished runs after a requeue must give `--resume`. Nothing tells it from one that begins at its first line.
