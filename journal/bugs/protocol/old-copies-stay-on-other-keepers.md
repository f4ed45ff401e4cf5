# Keepers held up to ten copies of the block

**Found by** an independent test of the operator's tools.

**How it showed.** A 48 MiB block that was rewritten and checkpointed twelve times took 466 MiB at rest. The manual sizes disks for 288.

**Cause.** Each save picks three keepers anew, and a keeper dropped a version only when it was itself sent a later one, or at a reset.

**Fix.** The saver tells the other two, in lists that go with its heartbeats. A keeper that holds an older version lists the new one without
its bytes, as a record would, and drops what that replaces. A lost list only leaves the old bytes until the next save or reset.

**Test.** `OldCopies.KeepersThatASaveWentPastDropWhatItReplaces`.

**Cost.** Up to 66 bytes of traffic for each page that is saved again, in no packets of their own, and two looks in an index.
