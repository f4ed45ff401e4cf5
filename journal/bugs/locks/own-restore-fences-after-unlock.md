# A process with handles on two nodes was fenced by its own restore

- **Found by:** an independent test of checkpoints and restores.
- **How it showed:** It held a lock, and its restore timed out but took effect. Its unlock was rightly refused, and the repeated restore gave `FDSM_FENCED`.
- **Cause:** One flag of a grant meant both that its unlock was under way and that the process's own restore might have freed it. A failed unlock
  cleared it, and so did a repeat that was not done. The grant then looked like a section that another's restore had cut.
- **Fix:** A grant counts the restores apart, and a restore that was not done takes back only its own count.
- **Test:** `Handles.AreNotFencedByTheirOwnRestoreThatTimedOut`.
- **Cost:** None.
