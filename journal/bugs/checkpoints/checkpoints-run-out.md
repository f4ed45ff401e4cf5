# A cluster takes at most 4,290 million checkpoints

Status: not fixed. [The guarantees](../../../docs/guarantees.md#known-limits) state it as a limit, and no test is expected to fail for it.

**Found by** a review of [what could wrap](../../runs/soak.md#what-could-wrap). No fix has been tried.

**How it shows.** `fdsm_checkpoint` is `FDSM_INVALID`. The last checkpoint can still be restored, dumped, and loaded into a new cluster.

| job | checkpoints | lasts |
| --- | --- | --- |
| The fastest measured: one rank that does nothing else, with `--lending` and `--durability memory` | 2,970 a second | 17 days |
| The same without `--lending`, where each counts as two | 1,290 a second | 19 days |
| The ocean on 16 ranks, overlapped, with `--lending` | 17,700 an hour | 28 years |

The first two are single runs of 3,000 checkpoints on a busy machine, so an idle one may get there sooner.

**Cause.** A version's interval, and the checkpoint's number in the era, a pin, a rewind and the job record, have 32 bits.

**What a fix needs.** Neither way is small.

- Wider numbers change the wire, every stored version, seal and record, and the job record, whose page is full. A keeper's entry for a version has 24 bytes and only a few spare bits.
- Numbers that wrap need every page that has not been written for 2^31 checkpoints to be given a new interval first, in a reset of each shard. Eras are merged by their maximum, so a disk that returns with an old one would pass for the newest.

**Test.** `Alone.CheckpointNumbersRunOutInsteadOfWrapping` shows the refusal.
