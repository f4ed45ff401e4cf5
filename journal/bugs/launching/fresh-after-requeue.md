# After a requeue, `--fresh` took up another run or erased its own

- **Found by:** An independent test of the launcher.
- **How it showed:** A sweep that was requeued between two runs resumed the finished first as its second: status 0, wrong bits. A
  script with a spin-up erased its long run's checkpoint.
- **Cause:** The rule counted erasures, and did not ask whether the last run had finished.
- **Fix:** The first `--fresh` after a requeue never erases an unfinished run's checkpoint, and never resumes a finished one. The
  cluster remembers each command that has erased, so a command that was given twice is refused as ambiguous.
- **Test:** `Orders.ARequeued*`.
- **Cost:** A script that gives one command for several runs in one folder, and is requeued during a later one, is refused where
  it used to start over.
