# A parent's sync did not answer for a child on another node

- **Found by:** An independent tester of the core's locks and writes.
- **How it showed:** A forked child attached to another node of the machine, mapped the block and stored. Another process restored, and the parent's sync succeeded.
- **Cause:** Only the child's node had an account of the stores, and the parent could not know which node that was.
- **Fix:** A child that maps notes its node in memory that it shares with each forebear (`client/offspring`), until it has detached. While a forebear has such a note, its confirming calls read the job record.
  After a restore that was not its own it syncs once through that node, where [its account has waited](accounts-ended-with-links.md). If that node is gone or has restarted, it cannot know, and is fenced.
- **Rejected:** Syncing there at every call would make the parent wait for, and fail with, a node that it does not use. Judging by restore numbers alone would fence it for children that only read.
- **Test:** `ChildrenOnAnotherNode.*`. The first was expected to fail.
- **Cost:** 256 KB of untouched memory in a process that forks. With such a note, one more request to its own node for each confirming call, which then needs the first shard.
  A process has room for 2,048 notes, one for each start of a node that its children have used, and 128 KB of socket paths; it does not ask nodes beyond those. Its notes do not outlast an `exec` (`exec-then-another-node`).
