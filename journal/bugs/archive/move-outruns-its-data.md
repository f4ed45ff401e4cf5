# A change of hosts counted as done before its data had followed

- **Found by:** Reading, and an independent tester of the operator's tools. 0.3.0 has it too.
- **How it showed:** On the hosts' own disks, an allocation with two new hosts was cancelled before they had caught up. The next replaced two more, and returning hosts set their good data aside. The checkpoint then served on no hosts, not even the first six. One cleaned disk beside two new hosts did the same.
- **Cause:** Each move was judged alone, as if earlier ones had ended, and none could be undone.
- **Fix:** A move lists the nodes that are behind, with the hosts that last had their data, until a survey finds the cluster healthy. They count against the next move, which is otherwise refused with nothing changed. Until every shard has served without them, those hosts hold their data, and get their nodes back if they return.
- **Why that is safe:** A disk that is taken back has at worst gone back in time. Only nodes that are behind can be such disks, and they are of two hosts at most. No rank has run meanwhile.
- **Also:** Two nodes on one host stayed there when the job grew again, and a new host got no rank. They now part, if no node is behind and the cluster can spare them.
- **Mended after an independent test:** If `cluster up` did not stay until the cluster was healthy, nothing ended the note. `join` and `status` now do too, and find it through `DIR/notes-folder`.
- **Test:** Three cases of `archive.going_on.allocations`, which failed before.
- **Cost:** After a change of hosts, a job starts up to 30 s later, and `cluster up` waits for the catching up. There are two more kinds of note, `.fdsm-behind-*` and `.fdsm-held-*`. Moves that 0.3.0 made have none, and count as ended.
- **Still open:** `second-swap-refused`. With two disks taken back and a third blank, a shard could forget what those three alone had agreed on, such as a change of seats or of the job record.
