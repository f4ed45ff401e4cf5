# Runs of pages, by the shortest ways

Status: current.

**The problem.** At be5a524 a tidewater rank's step of 2,500 faults took 8,570 messages at 200 nodes, and 1,080 sends between machines. A probe with the same schedule, real traps and sealed TCP, but no engine, took 856 messages, 509 sends and 15 µs a fault.
That is the roofline. Zipf reads are a tenth of the faults and 96% of those sends.

## The changes

| change | why |
| --- | --- |
| A writer asks the shard's usual grantor, and the steward hears of one such handoff in eight | Once a boundary page had been round its writers, every request went through the steward, and every handoff told it |
| A page with more than eight readers is relayed within each machine. So are a delegate's invalidations | Each of a machine's nodes got its own copy |
| Messages that are alike but for their pages leave as a run | A run is defined as its pages' messages in order, so the protocol gains no rule |
| A turn takes in 96 pages of runs | A thousand requests in one turn pass 7 MB through a cache of 1 MB, three times |
| A hint counts as a use for plans, unless the page is popular | A hinted halo never faults, so it failed every trial. An owner would push a hot page to every reader by itself |
| Scripts drop hinted pages and idle guesses, and keep a copy that came back unchanged | They gave up hot pages that are read in every step and written in every tenth. That was 750 of 2,600 pages fetched a step |

Each of the first four taken out alone: 20 nodes on 8 cores of a busy machine, single runs. Counts are steady, and times vary by a fifth.

| | messages a fault | far sends a rank and step | hops | µs a fault |
| --- | --- | --- | --- | --- |
| All | 0.53 | 498 | 1.14 | 31 |
| No usual grantor | 0.59 | 576 | 1.59 | 36 |
| No relays within machines | 0.53 | 511 | 1.18 | 37 |
| No runs | 2.02 | 532 | 1.21 | 44 |
| No limit on a turn | 0.58 | 515 | 1.20 | 38 |

## Where it stands

`bench/census 64` and `fdsm bench` on an idle machine of 32 cores, in turns. Medians and ranges of three runs.

| | be5a524 | now | floor |
| --- | --- | --- | --- |
| Messages a fault | 3.13 | 0.50 | 2, at 200 nodes |
| Far sends a rank and step | 802, by an earlier trace | 602 (599 to 607) | 650, at 200 nodes |
| µs a fault | 62 (58 to 66) | 50 (47 to 52) | Half: **missed** |
| Faults a second | 413,000 (364,000 to 438,000) | 506,000 (463,000 to 546,000) | |
| A read fault on demand, µs | 64 (62 to 73) | 69 (61 to 77) | |
| 150 writers: stores a second; Jain's index. One run | 2,817; 1.00 | 2,636; 1.00 | 0.95 |
| A write to a page that 350 hold, µs. One run | 2,392 | 2,523 | No slower: not shown |

**There is no figure at 200 nodes.** The one run had not ended after 80 s, and was stopped. The sends are the nodes' only: halos and barriers now go between ranks, and are not counted.

The profile is flat. The kernel has a third of it, the node's own code a third, the allocator 8% and encryption 7%, and most of the node's share waits for memory. A sixth of the messages spared a fifth of the time.

## Options that were left

- **Serving a quiet run with no steps.** Steps, their records and the allocator for those are about 8% of the profile. That did not seem worth a second copy of the handoff's rules, and it was not built.
- **A larger thread cache in the allocator** took its share from 6.8% to 5.1%.
- **Plans for hot pages** need a relay tree for pushes. By count they send no less than a hint whose invalidation goes by machine.
- **Trusting a grantor after two grants in a row.** A run's pages would vouch for each other, and random writers would take three hops where they take two. It is judged by what was known at the request.
- **Letting a page's own hint go first** sent a steward down a stale chain whenever its hint had been right by chance.

## More demand faults than at b403cfe

The packed ocean's count had risen, and not the time of one: 6,898 against 5,582 in 70 steps on 16 ranks, with 4.5 s of waiting in all against 5.5. On 8 ranks it had fallen, from 3,047 to 2,840.
Beside be5a524 on 8 ranks, 1822173 has about 400 more in the first step, and neither has any to speak of after the fourth. Which pages those are was not traced.

## Global arrays

A trace of 16 ranks showed three faults in the [planned order](planned-order.md). Times are from single runs on a busy machine.

| fault | remedy | a rank and step |
| --- | --- | --- |
| The page of sums waited 0.7 ms at each rank, whose node first asked for the next script's thousand pages | A long script waits 30 µs | The step's end fell from 17 ms to 7 |
| Pages that a stream had guessed wrongly refuted the needed ones beside them | A guess refutes only guesses | Of five ranks looked at, three had about 90 faults on halos in the last steps, and now one has |
| Ranks conceded a few pages to each other in turn, until a level passed for a wavefront's. The order then stayed fixed | The two kinds of level are kept apart | With no levels at all, the water took 350 handoffs against 500 to 600. The remedy itself was not timed alone |

Two wrong guesses: concessions in sweeps were rare, and forgetting them halved `pipeline`'s rate; and a lower priority for ranks ended the node's long turns, but gained nothing.

**The floor of 1.2 is missed.** On the idle machine 100 steps made 15,300 an hour (15,300 to 17,500), and one thread 22,500: 0.68. The median later step took 185 to 215 ms against 160.
The 0.40 at 6a8dcae was over 40 steps, where the slow first ones weigh more, so the two do not compare directly.
A node works for 55 ms a step on its rank's core, with no function above 4%, and the rank for 20. Scripts' requests, copies and grants now form runs like any others, which by itself gained nothing that showed.
With `direct=false` the median later step took 152 ms against 199 in one pair of runs on the busy machine. A second pair was lost in noise.
