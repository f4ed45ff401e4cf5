# A contended handoff in a job

Status: current.

**The problem.** With lending, nothing is saved between two writers, yet 150 of them made 1,670 handoffs a second with plain stores and 2,100 sections
under a lock. The target is 8,700, or 115 µs each. [contention.md](contention.md) has the earlier work, from when each handoff was saved.

**Method.** `fdsm bench stores` and `locks` with `--durability memory`, on 16 cores of a 32-core AMD EPYC guest whose other cores were busy. The same build varied up to
threefold between sittings, so only alternating runs are compared. Nodes decide whether to poll from `/proc/loadavg`, which counts the other cores' threads too. A
preloaded library gave them another file: either a fixed 4 (*idle*), or a running count of the benchmark's own threads (*counted*), which is what a machine of its own would show.
Timelines are medians from `perf record` of system calls and faults, *idle*, and include that tracing's cost.

## Plain stores

| µs | 9c3d9d4 | ebb3333 | with room made ahead (e340dab) |
| --- | --- | --- | --- |
| Install the page and wake the thread | 38 | 43 | 23 |
| The thread starts, stores, and has its 20 µs | 143 | 93 | 75 |
| Write-protect, with an interrupt to the thread's core | 31 | 34 | 27 |
| Fingerprint and copy | 13 | 12 | 10 |
| Punch the hole, with another | 29 | 28 | 21 |
| Encode, send and take the grant | 105 | 69 | 54 |
| Sum | 359 | 279 | 210 |

The first trace showed three things.

- **Every handoff dialled a connection.** A writer waited at the last one of the queue that it had handed on, which is another node in each round.
- **A grant carried 75 requests** on average, through caches that had been cold for a round.
- **The owner slept through its thread's turn.** It set a timer for 15 µs and woke 50 to 130 µs later. An unbound node now polls through pauses under 60 µs.

| where a returning writer waits | |
| --- | --- |
| In the grant's queue, or at its last writer | As it was |
| In stretches of ten (ae02f73) | Dropped earlier: a late stretch let others go twice |
| At the writer just before it | Argued. The queue would be empty, so a request that chases the page has no later owner to wait at, and nobody can be woken ahead |
| **At the writer four turns before it** | Chosen. The queue keeps four entries, and each node has the same few peers. A request waits only at a node that is waiting too, and whose last turn was earlier, so there is no cycle; otherwise it goes on as any other. Turns are sorted by their last epoch, so a late one costs nobody else a place |

The line and the polling together: 1,251 and 2,181 handoffs a second against 689 and 1,603, in runs of 2 s, *idle*. They were not timed apart.
With everything below, *counted*, in runs of 3 s on a busier machine: 1,674, 1,600 and 3,295 against 1,348, 1,461 and 1,319; later 2,143 and 1,577 against 1,037 and 1,479.

Two defects came later. Where handoffs are saved, a writer that faulted during the save kept its place in the grant, and nine such ended the line in every round (6aed228).
And one writer whose script had the page sent it as a planned guess, was passed 200 times a round, and kept the line from forming (c1b5bde). Among two or three writers the same remedy
cost `tiles -n 16` about a seventh (medians 14.5 against 18.0 rounds a second, and 14.6 against 14.8 in a second pair), so it holds only in a crowd.

## Locks

A section took 424 µs. In one trace: 85 to install the page and run the section, 80 until the next node had woken, 80 for its cold turn, 100 to protect and punch, and 40 for the grant.

| change | a section, traced | sections a second |
| --- | --- | --- |
| After two brief sections the steward tells the next but one to ask for the pages, and wakes the one behind it. The holder keeps them until it unlocks, and unmaps them itself: protecting then takes 3 µs, and no hole is needed (dd75563) | 206 µs | 3,628 and 3,753 against 1,794 and 2,460; 2 s, *idle* |
| The next holder's thread wakes ahead, and polls (e340dab) | 139 µs | 2,274, 4,253 and 3,243 against 3,103, 2,588 and 4,659: lost in the noise |
| On crowded cores a hopeful poll ends at twice the usual pause, and waits for locks have their own record (a5598c4) | | 3,421, 3,302 and 3,143 against 2,858, 2,950 and 2,776; 2.5 s, *counted*. 9c3d9d4 made 2,161, 2,084 and 1,562 |
| A poll for an input that is known to be near may use every core, not three quarters (a5598c4) | | 3,650 and 3,827 against 2,701 and 2,748; *counted* |

In the last and busiest sitting the whole gain was 1,627 and 1,371 against 1,127 and 1,332, and `--strict` was level: 601 and 629 against 597 and 490.

Pages are kept for at most 2 ms, and only in the order of their numbers, so that two locks' holders cannot wait for each other. A longer section, or one with an explicit write, ends the early asking.

## What is missed

| target | cause |
| --- | --- |
| 8,700 handoffs | The roofline here is about 115 µs with no software at all: two interrupts to the thread's core (48), waking it (about 45) and its 20 µs. The other 95 are code that runs once in 30 ms, on cold caches |
| 8,700 sections | The traced median is 139 µs, but the mean is near 190: pollers meet on one core, and heartbeat rounds wake all 150 nodes at once |
| Both, in short runs | The first round takes 0.5 to 0.7 s, since each writer must dial the next. Dialling ahead would cost every waiting node a message, to save that once |
| Jain index 0.95 in stores | 0.61 to 0.89. The median turn has 1,000 stores, and one in a hundred 16,000 or more, when the node is off its core or in a handshake. Without the first two rounds it was 0.85 to 0.92, and less in runs with one stall of tens of ms |
| Nobody passed twice | 7 in 10,000 turns in the calmest run, and up to 117 on a busy machine. In the runs whose turns were listed, the order held, but the page left a writer whose store had not landed after 400 µs |

## What failed

- **Waking the faulting thread ahead of its page**, so that it faults again on a core that is then awake. The core had halted again by the time the page came, and a thread
  that was caught running lost its turn: 41 and 52 were passed twice, against 5 and 7, for no clear gain.
- **Waking the node two turns ahead** in place of one: no difference.
- *Wrong guess:* that the minimum stay or invalidations mattered. The stay is a tenth of a handoff, and nobody holds a copy.

A lone read fault was not changed.
