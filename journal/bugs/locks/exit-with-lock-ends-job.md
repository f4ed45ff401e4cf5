# A rank that exited holding a lock got the others killed

- **Found by:** an independent test of jobs.
- **How it showed:** In a job that never restores, one rank ended with 0 inside a lock. The job ended with 137, and
  nothing named the lock.
- **Cause:** The node ended the attempt, so that nobody would find the section half done, though only a job that
  restores can start again.
- **Fix:** It does so only in such a job, and says why in its log. Elsewhere the next holder gets `FDSM_HOLDER_DIED`.
- **Test:** `client_ranks`.
- **Cost:** None.
