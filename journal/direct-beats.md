# What a direct beat costs, and imports that go wrong

Status: current.

## The problem

With [direct strips](direct-strips.md) the ocean made 0.53 to 0.58 of MPI's rate, where a probe had made 0.89. That is still so; the first part says why. Two other programs lost the gain altogether, and the second part cures those.

## Where a step goes

16 ranks on 16 virtual cores of an idle machine, 90 steps, one run. MPI's step took 28 ms and fdsm's 49. Its first four steps took 0.35 s more than later ones.

| ms | | in the twin too? |
| --- | --- | --- |
| 7 to 9 | Rank 0 makes the forcing and packs its halo | Yes |
| 1.2 | The halos are copied and mapped | In part |
| 15 to 16 | The slowest rank's water, and four subcycles | Yes |
| 13 to 14 | 116 subcycles, most of them of 93 µs | 3 to 5 |
| 4.2 | The sums' page passes from rank to rank: 0.7 to the second, 0.16 for each other, and 0.75 for the barrier | No |

A rank with 7.5 runs to import spends these µs of a subcycle, by the processor's counter:

| compute | unmap | copy in | map | protect and open | its learner | copy out |
| --- | --- | --- | --- | --- | --- | --- |
| 25 or 45 | 10.7 | 14.2 | 11.5 | 4.4 | 2.9 | 1.5 |

The same rank computes for 26 µs in one run and 43 in the next, probably as its core shares a physical one. The twin varies too, from 26 to 35. At each barrier all wait for the slowest rank, and its costs add up.
The kernel gave huge pages only on request, and at its best rank 0 spent 17.3 ms on the water against the twin's 16.7. So the block's small pages do not slow the arithmetic.

## What was tried

The variants took turns every 0.35 s within one run of 600 steps, on a host that was taking time from the cores. Means were thus of little use.

| | median subcycle, µs | the sums, ms |
| --- | --- | --- |
| As it is | 99.7 | 4.9 |
| Gather the strips first, so that the kernel pins one private buffer | 101.0 | 4.9 |
| Send only cache lines that have changed, and prefetch the rings | 100.9 | 4.8 |
| Both | 101.9 | 5.1 |
| Those, and ranks that pause between fewer yields | 100.3 | 5.2 |
| That, and nodes that pause as they poll | 100.8 | 5.0 |
| Or nodes that sleep after 200 µs, where they had used a fifth of all processor time | 100.0 | 5.8 |
| Or a plain `memcpy` into the frame, which is unsafe: a revoked frame would raise `SIGBUS` | 91.3 | 4.9 |

None was kept. In a run of its own, one `madvise` for each run gained nothing either.

With another program computing on every core, each yield costs a time slice, and all ranks wait for it. Yielding ever more seldom there took a step from 190 to 130 ms over rings, but from 330 to 750 over TCP, in one run each. It was not kept.

**The wrong guess was that something outside the calls was to blame.** Each run costs about 5 µs a beat, and 0.7 of MPI needs 9 ms less a step. Even the whole of those calls is only 5.5, so the sums must become cheap as well.
On one machine, readers could map the writer's own frame and make no calls. That needs new rules for revoking, and has not been built.

## Imports that go wrong

| found | cause | now | gain |
| --- | --- | --- | --- |
| With four sums in a round, one page often stayed with its node, and so no meeting reached the board | A stream had run on into the next strip, and taught a cue of half the true period. That passed its trials, and at every other use brought the page just as it was rewritten | At every third early end of its import, a page is learnt afresh | 3,000 rounds on 4 ranks: six jobs of eight had taken 3.5 s and two 0.7. Now all eight take 0.6 to 1.0 |
| A program that moves on to new strips grew ever slower | Nothing shows that an import is unused, so up to 512 old ones were sent at every beat | Each page that is first imported after 24 of its periods lets four of older imports expire, within 16 beats. Trials thus cost in proportion to learning | 150 strips of 250 pages, on a busy machine: over 40 s before, and 21 to 24 after. With `--tune direct=false` it took 26 to 30 |

Forbidding guesses to teach cues would also cure the first, but wide strips are learnt through streams. A shorter term for all imports would cure the second, at 0.1 to 0.3 s of the ocean each time.
Counting a program's first strips as new put the ocean's ice on trial as its halos formed, for no gain.
A page that can never be imported still keeps all ranks off the board. On an overloaded machine, one run of the ocean in three or so also leaves part of a halo with its node; the cause has not been traced.

## Two more attempts

On 16 ranks, beside compilers on other cores, one run's median step took 46 ms and MPI's mean 27:

| packing | halos | water | 4 subcycles | 116 more | the sums | their barrier |
| --- | --- | --- | --- | --- | --- | --- |
| 6.6 | 3.1 | 13.7 | 1.8 | 15.1 | 4.0 | 1.2 |

The median subcycle took 73 µs, so 6.6 of those 15.1 ms are slow ones. The suspect is a node that wakes on its rank's core and plans every logged beat. A rank also takes 536 minor faults a step.

Two changes were tried, only together. In one, a rank that passes most of its pages itself tells its node of a barrier and still meets on the board, so one page cannot send all ranks to their nodes.
In the other, the node's learner stops planning an import after eight uses. Single runs of 100 steps on 8 ranks, on an overloaded machine:

| | the sums, ms | median step over rings | over TCP | new imports a rank and step |
| --- | --- | --- | --- | --- |
| 009e1c2 | 3.2 | 36 | 58 | 0 |
| With both | 2.3 | 39 | 93 | 4.7 |

Imports kept ending, and over TCP no meeting reached the lanes. The causes were not traced, and neither change was kept.
