# A job that started during another process's opening got the plain array

- **Found by:** an independent test of the library and the bindings.
- **How it showed:** A job changed a plain array while a process outside it was tiling that array. Both ended with status 0, and the
  job's stores were gone.
- **Cause:** The opening looked for a job once, before it gave notice. Ranks that asked for a plain array did not look for a notice.
- **Fix:** The opening looks again after its notice, and ranks wait for an opening of that array, as other processes do. So one of the
  two sees the other.
- **Test:** `SlowViewers.test_it_does_not_undo_the_stores_of_a_job_that_starts`.
- **Cost:** Ranks wait for as long as that process is suspended. Their `find` reads a few more pages.
