# A refused `fdsm_step` went unnoticed

- **Found by:** Reading, and then on real processes.
- **How it showed:** A program that ignored the result, as the README's does, ran to its end with no checkpoint if it held a lock at its steps, or if a flush kept failing.
  If only one rank was refused and the numbers repeated, it joined the others' checkpoint a step later.
- **Cause:** The call acknowledges nothing, so nobody checks it. And a refusal reached one rank only, whose next call could be a second try or its next step.
- **Fix:** A rank that cannot take a due checkpoint comes to its meeting all the same, with a veto. So the call is refused in all ranks, and stays due. Every call counts as one step, and no other is refused for a lock.
  Ten refusals with no checkpoint between end the process.
- **What failed:** 43d92453 refused a lock at every step, and took a call with a refused step's number for a second try. That was wrong if the number was the first to repeat: the checkpoint had that rank a step ahead.
- **Its price:** A rank that holds a lock now waits at a due step, as at a barrier. If another needs that lock to get there, the launcher reports that all ranks wait.
- **No bug:** Numbers that differ between ranks are compared before any checkpoint is cut, so they end the job, and the last checkpoint stands.
- **Test:** `job.steps`, `test_refusals_cannot_be_ignored_for_ever` and the next; the planted bug `veto-goes-unheard`.
