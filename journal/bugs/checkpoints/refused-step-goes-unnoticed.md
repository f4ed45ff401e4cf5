# A refused `fdsm_step` went unnoticed

- **Found by:** Reading, and then on real processes.
- **How it showed:** A program that ignored the result, as the README's does, ran to its end with no checkpoint if it held a lock at its steps, or if a flush kept failing.
  If only one rank was refused and the numbers repeated, it joined the others' checkpoint a step later.
- **Cause:** The call acknowledges nothing, so nobody checks it. A lock was refused only at a step that was due, which no short trial reaches.
- **Fix:** The library counts the process's locks, and refuses any step with one held. A refused step still counts, once however often it is tried.
  Ten refusals with no checkpoint between end the process, and so does a second try where numbers repeat. At first any step after a refusal did, which ended programs that had handled it.
- **Left:** A call with a refused step's number is a second try, as with `fdsm_checkpoint`. If the program ignored the refusal and meant the next step, and no number had repeated before,
  it is ended only when one does. A checkpoint that was due at that very step then has that rank a step ahead.
- **No bug:** Numbers that differ between ranks are compared before any checkpoint is cut, so they end the job, and the last checkpoint stands.
- **Test:** `job.steps`, `test_a_lock_is_refused_at_any_step_and_the_refusal_cannot_be_ignored` and the next two.
