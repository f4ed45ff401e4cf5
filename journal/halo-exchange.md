# The ocean's halo exchange

Status: replaced by [exchange.md](exchange.md).

This is the first design, in which readers timed the exchange and each one waited for a save. [exchange.md](exchange.md) has the present one.

A step has 120 subcycles. In each, a rank stores into one page, meets the others, and loads that page of about six
neighbours. The twin spends one packet a neighbour on that. fdsm must also sync the page to three disks before a
neighbour sees it, and take the neighbours' copies away before the next store.

Unless a row says otherwise, figures are seconds waiting in a step of `--tiles 8 --fields 6 --checkpoint-every 0`, on
an otherwise idle virtual machine with 8 cores: the last two steps of one run each. Runs of one build differed by up to
30%, so only the larger steps below are real.

## What was tried

| design | memory | disk | commit |
| --- | --- | --- | --- |
| Faults on demand: for each page a write fault, an invalidation, a read fault and a save, in turn | 49,000 faults in 10 steps of a 5-rank run | | 748842d |
| Strides, and subscriptions with early drops | 0.29 to 0.33 (10,000 faults in that run) | 0.53 to 0.55 | 88ef652 |
| Drops ride with the copies; the barrier waits for copies that are due | 0.28 | 0.43 to 0.47 | |
| Subscriptions answered only when the page changes | 0.42 to 0.44 | 0.56 to 0.58 | 76eea05 |
| Every subscription answered by its beat | 0.26 | 0.45 to 0.50 | c151e34 |
| The node polls for 1 ms while a program waits | 0.18 to 0.20 | 0.41 to 0.44 | |
| Rank and node on one core, without polling | 0.17 | 0.38 to 0.41 | |
| That, with 100 µs time slices for the node | | 0.25 to 0.34 | 694f462 |
| That, with polling | 0.15 | 0.19 to 0.29 | |

The twin waits 0.018 s a step on that machine.

## How each bottleneck showed itself

- **Counting packets.** A system-call trace of one node showed 18 sends a subcycle: 6 drops with their subscriptions, 6
  copies, and the saves and their answers. A neighbour cannot write again before it has this node's copy, so the drop
  loses nothing by travelling with that copy. That leaves 12 to 14.
- **Pages without ice.** A tile at the equator rewrites its strip with the same bytes. The owner saw no change and sent
  nothing, so these pages fell back to invalidations. A subscription now names a beat at which it is answered anyway.
- **Waiting for what never comes.** Holding the barrier for due copies saves a fault and a wake-up. With subscriptions
  that could stay unanswered it cost 60 to 100 ms at two barriers a step, and made things worse than before.
- **Read-ahead stealing.** A write stream ran off the end of a rank's strip and took the next rank's first 100 pages,
  every step. A stream that starts on a node's own pages now ends where they do.
- **Luck in the lifetimes.** A copy's life was counted in the reader's beats, which may or may not include the barrier
  that the writer has yet to reach. Lives flickered, so drops were never predicted. Invalidations now carry the beat.
- **Wake-ups.** With all that, half of the CPU time was idle and a subcycle still took 2 ms. Each wake-up of a halted
  virtual core costs tens of microseconds, and a subcycle has about six in a row. Unbound polling suffered 4 ms stalls
  when a polling node shared a core with a computing rank.

## Why subscriptions, and not a replay of the last interval

The first plan was to record each interval's faults and replay them. But a prefetched page never faults again, so the
record goes stale; and the ocean's intervals have periods 2 and 125 at once. A subscription is for one page, needs no
period, and is checked by leaving an occasional copy unmapped to see whether it faults. The same code serves barriers and
neighbour waits. On other programs (6 ranks, counts for each iteration of a middle rank):

| program | faults that wait | invalidations |
| --- | --- | --- |
| Stencil, two buffers, rows aligned to pages | 0.05 | 0.04 |
| In place, two barriers | 0.16 | 0.13 |
| Neighbour waits on separate flag pages | 0.07, and 9.6 before flags' copies were dropped at once | 0.14 |
| Rows not aligned, so two ranks write each boundary page | 3.0 | 0.1 |
| Red-black in place, neighbours reading pages while they are written | 28 | 24 |
| `x += 1` on four pages that move each step | 4, and 8 before a read that is followed by a store fetched the page | 0 |

## A second look, with a timeline

Averages had hidden most of what follows. Each node logged its turns, packets, syncs and faults with one clock, and one
subcycle was read across all sixteen. Figures here are for 16 ranks on 16 cores of a 32-core virtual machine whose other
cores were busy. Whole steps varied by 30% there, so counts and medians of subcycles are the better evidence.

| what the timeline showed | change | effect |
| --- | --- | --- |
| A send took 20 to 25 µs, mostly to wake the receiver's halted core. Bound nodes never polled, because they judged the machine full | Poll while the node's ranks wait for it (38abba1) | 8 µs a send; 376 to 270 ms a step |
| Three or four invalidations in every subcycle. An owner does not wait for its own save, so it could stamp a copy with the next beat, and the reader dropped it a beat late | The reader uses the beat that it subscribed for (898017c) | None, in the loop |
| Pages rewritten with the same bytes were tested by an invalidation every 64 rounds, each at its own time | After 64, 128, 256 rounds and so on | The same |
| 27 syncs a subcycle on 11 keepers. The first save started a sync, and the rest waited for two | A keeper waits for the nodes that saved at the last beats (be5de91) | 14 syncs; the median subcycle fell from 1.3 to 0.75 ms |
| Giving up 670 copies took one 3 ms turn, while the next rank waited for the page of sums | 48 a turn | The global sum, 28 to 16 ms |
| A stream of stores stopped at the first page of land, which the rank does not own, and then faulted on every page | It skips such pages | 1,500 faults a step, then 200 |

Holding a sync has a price. With a fixed wait, a rank that ran ahead in the simulator's flag exchange had its save delayed until
its next store collided with its own copy. The keeper now measures how far apart a beat's saves arrive, and waits only
if that is under one and a half syncs.

## Programs that are not the ocean

A scratch program tried the stencils that people write first, on a 1,000 or 1,024 square grid, with a checkpoint every
100 sweeps. They were far worse off than the ocean, and none of it showed in the ocean. `fdsm bench stencil` and
`red-black` keep two of them. Milliseconds a sweep, one run each:

| program | before | after | cause |
| --- | --- | --- | --- |
| Two buffers, aligned rows | 4.5 | 1.5 | A checkpoint counted as a beat, so readers dropped copies that they had yet to use. Their faults then waited three times the usual save, which the checkpoint had raised to 25 ms |
| Two buffers, rows straddle pages | 8.2 | 2.6 | Four saves in turn, each started by a neighbour's fault. Three now happen at the beat |
| In place, two barriers, rows straddle pages | 16.7 | 3.3 | The guard for an instruction that needs two pages took a loop over the same two for one. Ranks held their lower page and went in single file |
| Red-black in place | 9.5 | 4.0 | As for straddling rows. What is left is a save for each read of a page in mid-sweep |
| Flags on their own pages | 5.8 | 1.7 | As for aligned rows. A round's flags are now also asked for together |
| All flags on one page | 17.7 | 11.4 | Sixteen handoffs and saves in turn. No remedy but the layout |
| 8,192 square, a checkpoint every 10 | 279 | 35 | The first cause; and early saves of pages that every sweep rewrites |

Keeping a page writable across a checkpoint, for its subscribers' sake, first spun for ever on a node at its limit of dirty pages. Three thousand
seeds passed; a million found it 17 times (8bd74c1).

The "before" column includes a fault of the same day: merging a checkpoint's two barriers into one beat had left
subscriptions that named the second. The ocean passed, because its sum comes between its last exchange and its checkpoint.

A second scratch program tried other shapes: reductions, broadcasts, pipelines, work queues and gathers.

| finding | change | effect |
| --- | --- | --- |
| A stretch of read-ahead stops at a page that was once fetched in vain. The stream still believed that it was ahead, so each later page faulted alone | A fault on a page that nobody asked for restarts the stream | Gathering 40 MB: 20 ms a megabyte, then 1.8. Blocks that rotate between ranks: 51 ms a round, then 33 |
| When a phase ended, its pages were still dropped and sent again at each beat, 64 times | A copy says whether the page has been writable since. If not, the reader keeps it | 214 needless copies a round in the next phase, then 9. It replaced the test by invalidation above |
| A stream of stores that skips gaps ran into the rank's own halo strip, and took the neighbours' copies as they read them | It stops at a page with a copy set, unless it began on one | 4,000 invalidations every third step, then none |

## The limit

A subcycle cannot take less than a save and one more hop: three one-way trips and a synced write, for the slowest of all
ranks. On this disk, one process writes and syncs two pages in 0.2 ms, and sixteen in step take 0.6 ms, because the device
serves one request at a time. So 120 subcycles cost at least 60 ms, against a whole step of 40 ms for the unprotected twin.

Only copies that are not yet saved could avoid that. Inside a job that restores they would hardly show, because any loss rolls
the job back. But they break the interface's promise that a store is saved before another node sees it: a rank could print
a value that a power cut then takes away. A throwaway patch that skipped those saves altogether gives the most that this could win:

| ms a step, three runs | as it is | without those saves | the twin |
| --- | --- | --- | --- |
| A checkpoint each step | 394, 439, 459 | 279, 302, 304 | 270 |
| No checkpoints | 177, 185, 213 | 88, 93, 97 | 40 |

It would miss both targets too, so the promise stays.
