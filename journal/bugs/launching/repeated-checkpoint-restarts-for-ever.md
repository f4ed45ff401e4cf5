# A job that saved one step again and again restarted for ever

- **Found by:** An independent tester of the launcher.
- **How it showed:** A loop that takes its checkpoint at the top, and is killed in the same step each time, as for want of memory, was never given up.
- **Cause:** Every checkpoint reset the count for `--max-restarts`, also one of the step that had just been restored.
- **Fix:** An attempt's first checkpoint counts only if its step differs from the last. Any further one counts, so a program that gives one number to all its checkpoints still makes progress.
- **Test:** `Transitions.SavingTheRestoredStepAgain*`, which failed before.
- **Cost:** A byte of the job record that was zero. A program that numbers all its checkpoints alike is given up, with its checkpoint kept, if ten attempts in a row each take only one.
