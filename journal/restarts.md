# The first step after a restart

Status: current.

**The problem.** At 400 hosts the ocean's first step after a restart took 22 to 31 s, where a normal one takes 5 ([four-hundred.md](four-hundred.md)). A restore took every page from
every node. Each rank then fetched its state again, while the survivors saved a step that the restore was about to erase.

It shows on one machine if every TCP send is held for 2.5 ms. The figures below are of `fdsm-ocean --tiles 16 --fields 10` on 16 ranks and 16 cores of a busy machine, with that delay and no limit
on bandwidth. One node and its rank are killed early in step 4, and the rank moves to a neighbour. All runs of one length gave one digest.

| | start to step 1, s | kill to step 4, s | step 5, s | the worst node's demand faults in step 4 | the median node's pages fetched, and saved |
| --- | --- | --- | --- | --- | --- |
| 9c3d9d4 | 15.2, 16.2, 16.1 | 14.8, 15.4, 15.4 | 5.2, 5.7, 5.3 | 1,668 | 6,882; 6,723 |
| Sweeps over gaps, 280b46c | 4.7 | 5.6 | 3.0 | 522 | 7,110; 6,723 |
| Survivors keep their pages, 6af3459 | 4.7 | 4.9 | 2.4 | 341 | 1,587; 6,723 |
| No saves of the ended attempt, f9b8480, and later work on the exchange | 5.4, 5.1, 5.1 | 4.8, 4.8, 4.9 | 2.0, 2.2, 2.0 | 321 | 1,956; 3,084 |

A normal step takes 1.7 to 2.0 s there, and 1.3 s of the time after the kill is the dead node's lease. The counts are from runs of their own. The last two rows save bytes and not round trips,
so they should count for more where bandwidth is short. Runs that were held to 10 MB/s a node cannot show how much: the older builds lost their leases under that limit, and times varied twofold.

## Sweeps with gaps

The slow ranks had been taken for writers of zeros. But the ocean never touches land, so a tile on a coast uses two or three pages in every ten, at uneven steps. Each page that a stream skipped
cost it three pages of length, so its lead stayed at nothing. That penalty is right where the gaps are other ranks' pages, and wrong where nobody wants them.

A page is now *spare* if nobody has changed it since the last reset, or no other node has asked to own it. Among spare pages, gaps of up to 32 count as progress, three faults at
short uneven steps begin a stream, and the lead is the stream's whole length. Unchanged pages count too if the process faults on the first one that has not come. The worst rank's demand faults in the fill
and the first step fell from 2,311 to 275. Two runs of a second each of ten patterns, on 8 ranks, showed no change beyond their noise, but for `stencil`: 265 and 296 rounds against 336 and 337. That was not traced.

At first only pages straight from the steward were spare. When a paused host came back, its rank took its pages from the node that had stood in, with 922 faults. With today's rule it took 237.

## What a survivor keeps

| question | options | |
| --- | --- | --- |
| Pages that have not changed | Copy them out during the recall | Everyone waits for the last release, so the copying is cut off at a tenth of a lease. Still used for pages that a live process has mapped |
| | **Leave them in the memory file** | Chosen where no process has them mapped, as between attempts. The `Memory` forgets such bytes when the page is installed, so they cannot be mistaken for later ones |
| Pages that have | Keep every version that is saved | Doubles the memory of a job that rewrites a tenth of its state |
| | **Keep a page's bytes when it is opened** | Chosen. They go at the next commit. A page that a checkpoint reopens shares its debt's bytes |
| Rights | Name the held version in each request to own | The steward need not load it, but each page is still a fault or a guess |
| | **One message for a shard** | Chosen. The steward grants epoch one of each page whose version the reset chose, unless someone has asked for it or has reclaimed a copy. A version with receipts is loaded as before |
| When | At the first fault | Remnants expire, and neighbours make the steward load the pages first. Still used outside a lending job, and where the node had under a thirty-second of the shard |
| | **As soon as the attempt lends** | Chosen. The same path serves the reset that replaces a lost keeper ten seconds later, which had cost one step 1.07 s in place of 0.25 |

The price is memory: as much again as the pages that a node has written since the last checkpoint, and twice that while one overlaps. Snapshots are the first thing to go at the memory limit.
Before they shared the debts' bytes, all copying of pages and the snapshots' upkeep took 5% of a node's processor time. Three pairs of runs with and without `reclaim` differed by less than their noise, which was 30%.

## The ended attempt's stores

Dropping them at the recall alone would have gained nothing, since each node began to save them as its rank was ended. They are now left where they are. While that lasts no page is opened, so
every dirty page is known to be the ended attempt's, and any other store first has them all saved. Only a recall for a restore drops them. Should that reset not restore after all, the pages are
as if the node had died: marked ones are lost until a restore.

Two things failed. A launcher on one machine kills its ranks before it changes the record, so the nodes saw exits in a running attempt, and saved everything as before. The saves for a lending rank's
exit now wait three leases, unless someone asks for them. And a node had counted lost stores only for ranks that it still knew of, which it did until their stores were saved. Once it forgot
such a rank at once, a sync reported no loss after a lapse. An older test caught that before it was released.

## A host lost at 16 ranks

`--tiles 16`, with 70 fields and no delay, in turns. The time lost is that of the 21 steps after the kill, less 21 at the earlier pace.

| | lost, s | the first step, s | the digest at the end, s |
| --- | --- | --- | --- |
| 9c3d9d4 | 3.11, 3.09, 4.05, 3.77 | 1.94, 2.02, 2.10, 2.18 | 0.73, 0.88, 1.04, 1.18 |
| 61c0938 | 2.88, 2.13, 3.88, 3.27 | 1.76, 1.86, 1.90, 1.86 | 0.33, 0.27, 0.36, 0.38 |

By the medians, one loss a minute leaves 94.3% before and 94.9% after. Of the 3.1 s, 1.25 is the lease, and about 1.4 comes from two ranks that share a node for those 21 steps. The restart itself has little left to give.

## Not built

- **A moved rank's state in bulk.** It still comes by streams: about 80 faults to read six arrays, 100 to own them, and 50 for its halos, which is most of what the first step costs beyond a normal one.
  The steward could grant, without bytes, the run of untouched pages that share the faulting page's version. But that races with a survivor's claim to the same run.
- **Scripts and habits that outlast a restart.** They would spare a survivor about 70 faults. All ranks wait for the one that moved, which has none to inherit. A barrier's site would also have to
  be the same in each run of the program, and is a hash of addresses that are not.
