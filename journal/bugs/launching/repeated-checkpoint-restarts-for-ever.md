# A job that saves one step again and again restarts for ever

Status: open, as `repeated-checkpoint-restarts-for-ever`, for a job with protected variables, whose table notes each restore and so has new bytes. Otherwise it is fixed. Each node says in a checkpoint's last meeting whether it has saved a page since the restore. The same step with the same bytes is no progress.

- **Found by:** An independent tester of the launcher.
- **How it showed:** A loop that takes its checkpoint at the top, and is killed in the same step each time, as for want of memory, was never given up.
- **Cause:** Every checkpoint reset the count for `--max-restarts`, also one of the step that had just been restored.
- **Tried, and taken out:** An attempt's first checkpoint counted only if its number differed from the last. But numbers may repeat, and a second tester had a job given up that saved new work in each attempt. A program that saved the restored step twice still restarted for ever.
- **What a fix needs:** Each checkpoint must tell whether any byte has changed since the restore. No shard reports that.
