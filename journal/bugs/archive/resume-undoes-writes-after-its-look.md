# Three ways in which `--resume` still undid a write

- **Found by:** An independent tester of [the first fix](resume-undoes-later-writes.md).
- **How it showed:** Each began with a job that was given up.
  - Another command took it over. A write between that one's start and its restore was confirmed, and undone.
  - After a `--resume` that failed early, or a load, the next one did not look for writes.
  - The launcher undid a half step that `--accept-loss` had kept, even if the program never restored. 0.3.0 did not.
- **Cause:** The record forgot that the checkpoint was an unfinished job's, and a note beside it guessed. The block could only be open, or closed and due for a rewind.
- **Fix:** The record keeps that job's `Stake` until it finishes or is erased. A block that is found untouched becomes `watched`: an outsider's first write waits until the record says otherwise. A run that then comes to its restore ends, and one that never restores is not disturbed. The note and the early rewind are gone.
- **Also:** A process that restores and takes a checkpoint outside any job ends the stake. Its own half step had made `--resume` refuse, which broke the audit.
- **Not chosen:** Closing the block at the start. That kills the sound writers beside a job that never restores.
- **Test:** `job.unfinished`, whose three cases failed before. `job.record` has the rule in its search of all states, and in seeded histories with a planted bug.
- **Cost:** Ten bytes in the record, and a new value of the block's state in eras and seals. That first write takes one change of the record. Another command is no longer refused before it starts, so what it stores before its restore stays.
