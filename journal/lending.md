# Lending

Status: replaced by [lending-without-marks.md](lending-without-marks.md), but for its debts.

**The problem.** A store was saved on three disks before another node saw it. The ocean has 120 halo exchanges a step, so each step waited
120 times for the slowest of several syncs, and made 0.19 of the rate of its MPI twin. A throwaway build with no saves between ranks was 2.8 times
as fast between checkpoints, which showed that the rule was the cost.

A job that restores never needs those saves: a failure that could lose such a store ends its attempt, and the restore undoes the store. But
the promise that nobody reads a value older than one already read must hold for processes outside the job, and after a job has failed for good.

## Options

| design | verdict |
| --- | --- |
| Lend every page of a restoring job, and close the whole shard after a loss | No first save at all. But pages that only calls have written become unreadable, against the promise about saved writes |
| Lend only to ranks, and save for outsiders | Requests must say who asks, and a later job could still read old bytes where a rank had seen newer |
| **A mark in the saved version** | Chosen. A page is lent only once a marked version is on its keepers. A reset that finds the mark of an ended attempt refuses that page alone |
| The unsaved version travels with the grant | A sync, a checkpoint or a recall misses a grant that is on its way. So the debt stays with its maker |

## When a page is marked

A mark costs a save at the next sync, which must clear it. Marking at the first shared save would save write-once data twice. Marking at
every checkpoint is free, but a job's exit would then save its whole block again. Always waiting for the second shared save costs
every shared page one more synchronous save. **Chosen:** a page that already has a version is marked at its first shared save, unless
the node has synced since the last checkpoint; then it takes two shared saves with no sync between. So a program that makes an atomic call
in every round pays what it did before. A page with no version yet is now marked at once too, since its second save cost a large job seconds
([first-steps.md](first-steps.md)).

## A cold reset

Keepers that have all restarted cannot know whose stores were lost. They ended the highest attempt that they had heard of, and might have heard
of none. Ending the attempt named in the shard's record would cover only jobs that restore. So a keeper now stores the era before it admits a writer of a new
attempt, which costs one sync a node an attempt.

## Locks

While a job lends, the steward keeps a lock table in memory alone if the saved one is empty, and saves it when the shard is recalled. Its death
ends the attempt, because it has ranks. A steward with no ranks saves as before, so that a spare's death still ends nothing.
The other design saved no table, and believed holders who came back within a lease. A holder that came later would have found its lock given
away with no word of a death, so that was not built.

## Programs that use the block before they restore

Such a program fills its arrays and then calls `fdsm_restore`. After a restart it meets lost pages. Failing the job would have broken programs
that used to survive. Rewinding under a running rank would change bytes that it has just stored. So the rank is ended, and the launcher
rewinds before the next attempt. The job record remembers that, so it costs such a job one more restart in its life.

The launcher first guessed at such programs, and rewound after any attempt that died before its restore. The audit then saw values go back
that no restore had been called for, when two hosts failed in a row, and outsiders take locks meanwhile, because that rewind also
settled the block. Now the node that refuses the page says so in the record, and only the ranks' own restore ends the closure.

## Wrong guesses

- Keepers were to hold every interval since the committed checkpoint, going by the era in memory. After a cold restart that era is old, so a reset
  chose versions that their holders had rightly dropped, and sought them for ever (one seed in 3,000). A bound taken from the page's newest interval
  hid most of that, and could drop a checkpoint that was being dumped. The era is now stored before anything is dropped by it.
- Saving a page again only to clear its mark gave it a new interval, so a finished job looked as if it had written after its last checkpoint.
  A version with the same bytes now keeps its interval.
