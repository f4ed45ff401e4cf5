# One late host made a dead run pass for a live one

- **Found by:** An independent tester of the audit's promises. 0.3.0 has it too.
- **How it showed:** Nine hosts lost power, and one came back 12 s after the rest. `--resume` and `--fresh` were refused, since the job "still runs". The plain command went on from the checkpoint unasked.
- **Cause:** A launcher's lock that could not be had for three leases counted as held. Beyond eight hosts, those locks are not in the record's shard, and theirs was waiting for its fifth keeper.
- **Fix:** That time counts only once the locks' shards serve. Until then the start waits.
- **Test:** `Presence.LocksThatWaitForALateKeeperAreNoSignOfLife`, which failed before.
- **Cost:** A start that finds a run active asks up to 64 shards. A host that returns to a live job joins it only once they serve, or its record changes.
- **Fixed later:** `slow-locks-revive-dead-run`. On slow hosts free locks timed out, and passed for held. A timeout is no evidence, so a lock can now be tried: its steward answers `taken` only for a holder that it has heard in this generation. With no answer the start waits. At first another host's try passed for a launcher, so the steward now notes which holders only try.
