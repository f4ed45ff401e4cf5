# Large ranks, and many ranks on one node

Status: current.

It takes over the owner's bookkeeping from [owners-extents.md](owners-extents.md).

## The problems

1. A node left at most 256 MB unsaved, whatever its memory. A rank that rewrote more had its pages saved without end: a pass over 800 MB took 3 s, and one over 240 MB 11 ms.
2. The limit was also what bounded a recall. Without it, a lost keeper would have a node save gigabytes while outsiders wait.
3. A never-written page cost a request, a grant and a dozen records: 8 µs.
4. One thread saved all of a node's pages. With 16 ranks on one node it worked for 400 ms a step, and the step took 436 ms against 191 on 16 nodes.

All figures are from 16 cores of a 32-core EPYC guest whose other cores were compiling, with a load of 40 to 300. Equal runs differ by a quarter, and everything that misses the cache is slow.
Runs took turns, and every digest agreed.

## The design

**The limit follows the memory only while a job that restores holds the block.** Only its ranks can store then, so no other process's sync waits for their pages. It is three quarters of `--memory`.
Nodes with ranks also take seven eighths of the shares of their machine's other nodes.

**Recalls wait in a line.** A node gives up 128 MB of shards at a time. To the others it answers `Postponed`, which only restarts the keepers' wait. A recall that waits is the same as one whose message is slow, so the models need no change.
An outsider whose request is 0.3 leases late names the shard (`Expedite`), the keepers say so in `Vacate`, and that shard leaves the line.

**Only confirmed saves buy time.** For the shards that are going, the `Saver` sends `Postponed` six times a lease, if three keepers have answered saves since the last time, and for up to 100 leases.
It leaves out a shard with a hedged save. The same rule for the shards in the line changed no story, and was taken out: the keepers of the shards ahead give the node up first.
At first a node postponed whatever became of its saves, for up to 100 leases. In the story where all are lost, a read that began 1 s after the recall had no answer in 2 s. Now it has.

**A private run is a `Page` with a count,** and a fingerprint for each page. `find` dissolves it, so no step of the protocol knows of runs. An extent's pages all get one serial, the highest of them plus one, which keeps runs whole here and in every list of versions.

**Never-written pages are adopted,** by the message that a restore already had. The lead doubles up to 1 MB, and is then an eighth of what has been filled, up to 8 MB.

**Other threads hash, pack and protect, while the engine waits.** The port is one call, `share_out`. The simulator runs its tasks in reverse order on one thread.

**A sync no longer wakes every dirty page at once.** That would have made 700 bytes of activity for each, and put a million steps ahead of any fault. `SaveQueue` takes them as the keepers make room, and runs as extents.

## What each change gained

One rank, by `bench/large/run`, in seconds. The cells pack to a third.

| MiB | first fill; private memory's | a pass; private | a checkpoint | the pass after it | lost to a killed keeper | an outsider's longest read | the node's memory, GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 160 | 0.18, 0.20; 0.11, 0.12 | 0.014, 0.008; 0.013, 0.011 | 0.16, 0.28 | 0.12, 0.07 | 0.46, 0.58 | 0.20, 0.40 | 0.22 |
| 2,048 | 1.66; 1.27 | 0.102; 0.102 | 2.5 | 1.3 | 7.2 | 0.99 | 2.5 |
| 2,048, last of all, on cores that were also compiling | 2.4, 2.4; 1.3, 1.3 | 0.108, 0.130; 0.104, 0.117 | 4.7, 4.7 | 1.2, 1.3 | 13, 11 | 1.61, 1.40 | 2.5 |
| 5,120, and the keeper hangs for 4 s first | 4.1, 4.4; 3.0, 3.3 | 0.25, 0.28; 0.27, 0.31 | 7.2, 7.8 | 2.8, 2.5 | 21, 24 | 1.93, 1.95 | 6.3 |

Before, the fill took 8 µs a page below the cliff, which is 4.2 s for 2 GB. Fresh memory is slow in this guest, which flatters the ratio: where private memory fills in 0.18 s, the block will not be within twice that.

The ocean, 16 ranks, `--tiles 16 --fields 10`, `fdsm_checkpoint` at each step, 50,000 pages saved a step. Milliseconds a step, without the first eight. Each row adds to those above it, and its neighbours ran beside it.

| | one node | its engine's thread | 16 nodes | the twin, with three synced copies |
| --- | --- | --- | --- | --- |
| Before | 436 | 402 | 191 | 141 |
| Runs, and threads that pack | 348, 380, 349 | 280 | 171, 202 | 181, 154 |
| Shelves by the run; 192 pages sent a turn | 287, 272, 287 | 220 to 235 | 183 | |
| Fields that are written every few steps stay open | 310, 325 | 239, 258 | 199, 234 | 161 |
| No early saves on a node with many ranks | 356, 263; 277 with five nodes in all | 171 to 217 | 234 | |
| The same, later and less loaded; one run each | 237 | 167 | 186 | |

By the profiles, as a share of the engine's thread: runs and threads took the owner's bookkeeping and packing from 45% of 517 ms to 30% of 280. Shelves by the run took its own keeper from 23 ms to under 5.
Fields that stay open took 13 ms of packing snapshots away, and over half of the faults; the step did not show it.

**One node is still slower than sixteen, and `fdsm_checkpoint` at each step is still slower than the twin.** Of the engine's last 200 ms:

| part | ms | what would remove it |
| --- | --- | --- |
| Encoding, the rings, their backlog, and waking keepers: 357 MB, copied two or three times | 78 | Extents in memory that the machine's nodes share, so that a `Save` names them. Between machines, threads that seal and send |
| Its own share of packing, and waiting for the helpers | 48 | Helpers that pack the next lot while it sends. A page must then not be freed or opened under them |
| The allocator, with one lock for all threads; counted in the others too | 23 | A pool of extents |
| Answers, marking pages as saved, opening them | 25 | |

The roofline is one copy for each keeper, about 30 ms, beside the disk's 80.

## Options

| option | result |
| --- | --- |
| The large limit for every process | No. A second process's sync of one page would wait for the first one's gigabytes, since a mark covers the whole node |
| Unsaved pages that outlast a reset: the release names them, and the next steward grants them back | Not built. It would make a lost keeper nearly free, where it now costs about three checkpoints. It needs a model: such a tenant is a writer of the next generation before it has registered |
| Pages in arrays, with no runs | Not built. By estimate it has 85% of the gain in time, and none in memory |
| Early saves on a node with 16 ranks | 325 ms against 263 to 356. The call took 84 ms in place of 215, but the ranks waited 214 ms in place of 23: each of a step's hundred barriers waits for whichever rank has lost its core. The bound of four ranks is a guess between 1 and 16 |
| 768 pages sent a turn; lots three times as large | 276 and 454 ms. No gain |
| An extent as one entry of the log, with one checksum | Not built. Appending, with both checksums and the copy, is 29% of a disk thread, and the system calls of commits are over half. No disk thread was the bottleneck. Every repair would need a second form |
| A shelf with one entry and a mask for each version of a stripe | Not built. Where every page has its own version it is larger and quadratic. `PageRuns::edit` changes a run's entries in one move instead |
| One window in place of the five | Not done. `SaveQueue` only feeds them |

## Wrong guesses

- A store to a run that was saved early opened the whole run. The cut then found the other pages unchanged, and left them shut. A story caught it. Such a run is now dissolved.
- The ocean's 330 faults a step were taken for stores that change nothing, and such runs were left open for a number of cuts. They were fields that are written every second or third step, and each change reset that number.
- A node's ranks stood still for a debt in a lapsed shard only if `Debts::size` was above zero, which leaves out one checkpoint's extents. It now counts them all. That was found by reading, and no seed had shown it.

- Saving the newest recalled shard first, with a run of each other by turns, gained nothing (1.95 s against 1.93). With 16 shards going together and an outsider urging, keepers then ended the node's leases in every run of 2 GB. Shards go in order again, and two runs passed. The cause was not traced to the end, and no story has it, since the simulator has no bandwidth.
- A run can take a node far beyond a tiny dirty limit at once. Saves were asked for only when a page opened, so 1 seed in 2,000 hung. A crowded node now keeps asking.

## Limits

- Outsiders that wait for many shards at once wait for all of those to be saved: about 0.15 s for each 32 MB here.
- A node whose saves are all lost still costs two leases, with no `Postponed` sent. Keepers end its session after one, and must then wait out the lease that they gave. The node could give that up on its own word, as a lapsed one does, but that needs a model.
- Shards in the line are postponed whatever becomes of the saves. Where they have other keepers than the shards ahead, a read may wait 0.3 leases longer still. No story has that.
- Saves that are confirmed in other shards keep a shard postponed whose own have not begun.
- The rule of confirmed saves was tried in the simulator only, and `bench/large/run` was not repeated.
- In the ocean's own set-up, half of the pages still come by requests. That was not traced.
- A rank of 20 GB was not run, for want of disk.
