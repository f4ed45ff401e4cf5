# A named pipe on standard input ended for good with its first writer

Status: replaced by [continue-only-when-asked.md](../../continue-only-when-asked.md): inputs are no longer watched, compared or relayed.

- **Found by:** An independent test of the launcher's fixes.
- **How it showed:** A rank that read on after the end of its input never got what a second writer sent. With 0.2.0 it did.
- **Cause:** The launcher passes a pipe on through one of its own, and closed that for good. If the first writer had sent nothing, the rank got `/dev/null`.
- **Fix:** The rank sees the end, and the launcher opens its own pipe again when the named one has another writer. A restart replays all writers' bytes in
  one run, as the pipe itself would give them to a slow reader.
- **Test:** `launch.input`: `test_a_named_pipe_may_have_one_writer_after_another` and the test after it.
- **Cost:** While a named pipe has no writer, the launcher looks at it every 10 ms.
- **Left:** The kernel reports reads of a pipe only to a user who may open it. So another user's pipe on a further descriptor still counts as read at a
  restart, which ends a job that then reads it. The same command resumes. This is the known issue `other-users-pipe-used-up`.

## A restarted rank got a later writer's bytes

- **Found by:** An independent test of that fix.
- **How it showed:** Rank 0 read one writer to its end. Somebody then wrote the next job's input, and a restart gave the rank both: status 0 and other bits.
- **Cause:** The first end lifted the bound on the input's size for all later attempts.
- **Fix:** Each attempt is bound to the first end again, unless a rank has read beyond it. If further bytes are waiting when the rank gets there, it finds a trap.
- **Test:** `launch.input`: `test_but_not_those_that_follow_the_last_end_that_it_has_read`.
- **Cost:** Such a restart ends the job with 1, where a replay of the end would let it go on. Nothing tells when a rank has seen an end.
- **Tried:** Binding each attempt to the last end. That stops a rank which follows one writer after another whenever one writes during a restart. So
  `replay-joins-writers` is left.
- **Set aside:** Replaying each end as a pause. A read that finds the end raises no event, so the length of the pause would be a guess. A slow rank
  would still miss an end that it had seen, and could see one that it had missed.
- **Left:** `several-writers-cannot-resume`. The list of inputs does not say where a writer ended, so a launcher that waited for another would hang on a
  shorter input. No fix was tried.
