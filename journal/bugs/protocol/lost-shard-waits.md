# Calls on a shard that could never serve waited for ever

**Found by** a reading of the promises against the manual.

**How it showed.** With memory durability three keepers were restarted. Every call on their shards then waited, with no error.

**Cause.** Only `status` worked out that a shard was lost, and only for forgotten keepers.

**Fix.** A steward that has heard from all five, finds three without their data, and has canvassed for later keepers, tells those who wait. With three forgotten keepers no reset
runs, so the waiting node makes the canvass itself. Its calls there then fail with the cause, its faults end their processes, and it gives up its tenancy. Nothing is remembered, so a shard whose folders are put back
serves again. While any of the three is only away, calls go on waiting.

**Tests.** `EndedShard.*`, `EndedShards.CallsGoOnWaiting*`, `dump.losses`.

**Cost.** A program that would have outwaited three missing folders is now ended.
