# Former keepers with folders from before the first start passed for a new cluster

**Found by** reading the fix for former keepers with backups.

**How it showed.** In the simulator, five keepers were replaced, and got back their folders as they were just after formatting. With their successors paused, they opened the shard empty.

**Cause.** A reset by five nodes at their first start asked no other host, and any folder with `unstarted` was at its first start.

**Fix.** A start is the first only in the very folder that was formatted, while the process that formatted it runs. Any other unstarted folder is intact and empty, waits out a lease, and asks the other hosts.

Asking at every first start was built, and dropped. It makes each steward of a new cluster call every host, which is 160,000 questions at 400.

**Test.** `EitherDurability.ACopyFromBeforeTheFirstStart*` and `NorIsAFolder*`, `Finding.FormerKeepersWithFoldersFromBeforeTheFirstStart*`, `protocol.wear`.

**Cost.** A node that starts after its formatter has ended takes a lease longer. `unstarted` has a line of text.
