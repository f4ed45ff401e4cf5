# Lending without marks

Status: current.

It replaces [lending.md](lending.md), but for its part on cold resets, and [lending-weakens-promises.md](bugs/checkpoints/lending-weakens-promises.md),
[outsider-gets-lock-of-lending-job.md](bugs/locks/outsider-gets-lock-of-lending-job.md) and [salvage-after-lending.md](bugs/dump-and-load/salvage-after-lending.md).
Paging's side is in [lent-pages-and-the-mapping.md](lent-pages-and-the-mapping.md).

## The problem

A job had to choose. By default each of a step's 120 exchanges waited for three disks, and the ocean made 0.10 of MPI's rate. With `--lending` it made 0.42,
but stores were lent to anybody. So after a crash a page had to be refused, by a mark in its saved version, even if it held a store that had been synced.
The model showed that this hid checkpointed stores too, with no sync and no outsider.

## The choice

From its restore on a job is one failure domain, as a process is with its threads. Only its ranks' loads see unsaved stores, and an acknowledgement covers all that a rank
has stored or loaded. Then nobody who outlives an attempt has seen more than its keepers have, and no page need ever be refused.

Loads cannot be promised more. Let a load return a value that fewer than three hosts have, and crash those. The page's acknowledged bytes must still be readable, and only older
ones are left. So every value would need three hosts before any load of it, even by the thread that stored it, whose load runs no code. The old default took such loads back too, within a node.

| set aside | why |
| --- | --- |
| Clear the mark of what is acknowledged or read | A checkpoint acknowledges every page. In the model, one that is lent again afterwards is refused after a crash |
| The interval as a transaction | One read from outside makes the whole job strict until its next checkpoint, so a monitor does for good. Ending lending needs a job-wide stop |
| Visible once in three memories | They must be keepers, or a partition forces a stale read or a refusal. So each exchange sends three more copies, and waits a hop or two. In the model, loads then outlast two crashes but not a restart of the keepers, so the same rules are needed anyway |
| An unlock saves nothing, and stamps its table | It holds in the model, but withdraws a promise of the old default, adds a state, and gives needless `FDSM_HOLDER_DIED` |
| Pass a lock to the attempt's next rank at once, and delay only the unlock's return | Not built or modelled. An outsider that comes later must wait for every such section, so the saved table would have to name them |

The first form of the model, with all these designs in it, found no violation in 16 searches of up to 50 million states, and failed with each of 25 removals.
`spec/lending` is that model with the chosen design alone, and eight more switches for checkpoints. It visits the same 810,072 states in a search that both were given.

## What it costs

**Locks.** An unlock acknowledges. In a prototype that made 223 sections a second against 529 under the old `--lending`, and 24 against 191 with 4 MB of other dirty pages.
`fdsm bench locks` on five ranks takes 2.03 saves a section, as under the old default; the old `--lending` took 1.02. Mutexes in the block and the processor's atomics keep their speed.

Is that as fast as be5a524's default, which is `fdsm bench locks --strict` there? Three runs each, in turns on an idle 32-core machine, suggested not:
543, 592 and 502 sections a second against 534, 580 and 600 on 16 ranks, and 355, 437 and 373 against 427, 431 and 447 on 150. So it was timed again, at e36f699, in runs of 3 s on disk and 2 s in memory.
These are medians and ranges. The ratio is the geometric mean of each run over the release's run before it, with two standard errors.

| sections a second | runs | be5a524 `--strict` | now | ratio | now, `--strict` | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 16 ranks, disk | 14 | 484 (371 to 554) | 497 (394 to 601) | 1.04 (0.99 to 1.09) | 499 (398 to 567) | 1.02 (0.96 to 1.07) |
| 150 ranks, disk | 14 | 352 (304 to 442) | 343 (280 to 437) | 0.95 (0.90 to 1.01) | 318 (273 to 408) | 0.92 (0.88 to 0.96) |
| The same again, with nothing else between the runs | 10 | 425 (377 to 449) | 392 (379 to 428) | 0.95 (0.91 to 0.99) | | |
| 16 ranks, memory | 8 | 3,816 (3,496 to 4,875) | 4,184 (3,487 to 5,314) | 1.07 (0.95 to 1.20) | 3,974 (3,671 to 5,463) | 1.06 (0.92 to 1.23) |
| 150 ranks, memory | 8 | 1,844 (1,373 to 2,441) | 1,745 (1,434 to 2,025) | 0.91 (0.81 to 1.02) | 1,924 (1,408 to 2,363) | 0.98 (0.88 to 1.10) |

So 16 ranks lose nothing, and 150 lose about 5%. That loss shows without lending too, and its cause was not found. The first six of the 14 runs hid it, with 356 against 343.

The suspect was rule 6: a confirmation of the borrowed page at each unlock. There is none. The page is kept from the next holder until the unlock has asked for its save, so it is granted saved, and never lent.
Between two readings of `fdsm top --json` in mid-run, on 16 ranks, `versions_lent` and `firm_reads` did not move, on disk or in memory. In memory a section took 1.00 handoffs, 2.00 saves, 2.00 hops and 19.09 messages,
both now and in be5a524 with `--strict`. So nothing was changed. Counts on 150 ranks were not taken.

**The ocean**, on four ranks and six nodes for 40 steps, against be5a524 with `--lending`. The machine was too busy for times to mean anything, so these are counts, from the first of two runs.

| | saves before | now | messages before | now |
| --- | --- | --- | --- | --- |
| Barriers, no checkpoints | 25,097 | 24,378 | 233,639 | 236,923 |
| Neighbour waits, no checkpoints | 25,097 | 24,435 | 206,614 | 205,864 |
| Barriers, a checkpoint a step | 369,543 | 368,861 | 348,008 | 349,354 |
| Neighbour waits, a checkpoint a step | 369,504 | 368,860 | 321,799 | 318,074 |

A shared page no longer has a first save for its mark. The ranks' exit makes about 800 firm reads of their halos, unless a checkpoint has just covered those.

**Monitors.** Two simulated ranks exchange a word, 4,659 times in 2 s. A monitor looks at one of their pages every 100 us.

| the monitor | rounds left |
| --- | --- |
| Loads, each of which holds the page for a save | 2,096 to 2,920, by its host |
| The same, with a pause of 16 times the last load's wait | Over 4,193, on every host |
| Reads by call on the reader's host, as first built | 2,963 |
| The same, once a firm read no longer kept its node from subscribing | Over 4,193, on every host |

On real processes a load of the ocean's halo waited 1.2 to 1.5 ms, so 100 a second held the ranks for about a tenth of the time. The pause bounds that at a seventeenth on any disk,
and the monitor pays: it got 64 to 68 loads a second, and 31 to 38 on an overloaded machine. Reads by call are not slowed. The pause is for each page, since one for the node would make a
scan of the block 17 times as slow. Serving a load from a firm read would hold nobody up, but the mapped page would then be stale for the next load.

**The ocean, timed.** 16 ranks on 16 cores of an idle machine, `--tiles 16 --fields 10`, in steps an hour. These are all three runs of each, in turns, with the same digests.

| | be5a524 with `--lending` | e636863, default settings |
| --- | --- | --- |
| Barriers, no checkpoints, 200 steps | 58,971; 60,880; 69,571 | 65,574; 58,894; 67,626 |
| Neighbour waits, the same | 62,331; 62,947; 62,188 | 67,332; 64,208; 69,941 |
| Barriers, a checkpoint each step, 60 steps | 13,858; 13,112; 12,918 | 13,314; 12,940; 13,195 |
| Neighbour waits, the same | 13,970; 13,234; 13,756 | 13,304; 13,601; 13,151 |
| The first row beside a monitor by call, 98 reads a second | | 56,743; 65,012; 60,378 |
| Beside a monitor by load, which got 57 to 67 a second | | 54,564; 67,679; 56,861 |
| The first row again, just after those | | 55,672; 70,325; 56,402 |

Against the six runs with no monitor, the medians are 3% lower by call and 9% by load. Against the run that followed each, no run is more than 8% lower. The runs' own spread is larger than either.

## Wrong guesses

- Every read by call of another node's page was to be firm while a job lends. Data that never changes then crossed the network twice before a copy stayed. Now the first request is an ordinary
  read, which the owner sends back if the page is lent.
- A node's ranks were to be stopped when a shard with debts is hidden. That happens only if the shard has a visible page, and a debt outlasts its page. So a rank whose page had moved on
  ran on after its attempt had ended. Now the lease of each shard with debts bounds the ranks directly.
- Two tests of the prefetcher failed once pages were lent from their first exchange, one with 9,018 faults for 1,600 allowed. They were pinned to a seed: of 60 seeds, 11 had failed
  before the change and 9 do after it. They now look at many seeds.
