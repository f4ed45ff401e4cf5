# Learning plans

Status: current.

It replaces the learning in [exchange.md](exchange.md).

**The problem.** An owner learnt one period for each page, in beats. Real models send many sizes through the same strips, and run solvers for a varying number of turns, so no period holds. And a pull must be made
a beat ahead, when the next call site is not known yet.

## Options

| option | outcome |
| --- | --- |
| One lag for the whole process, from the longest match in its history | Argued. A foreseen page does not fault, so the history would fill with guesses. One rare page would also move every other's lag |
| Pages for each call site | Argued. Two buffers at one site end up as their union |
| A learner at the writer too | Not needed, since owners open pages as their readers drop them |
| **For each page and the site of its last use, a cue: the nth visit of some site** | Chosen. Loops of other sites may be of any length, and a strip splits where its sizes end with no code for that. Work is for each use, and not for each beat |
| **A clock of its own for each word that is waited for** | Chosen. Ranks' rounds need not agree, and a pull can be made as soon as the last message has been read |

Trials fall on multiples of a power of four. All ranks wait for one that has a trial, and among 400 some rank would otherwise have one at nearly every beat.

## Figures

Eight cores of a busy 32-core guest, in single runs, so trust only large ratios. "Before" is 987497c. The gains are those of the learner and the executor together, since neither runs without the other.

| | before | after | `prefetch=false` |
| --- | --- | --- | --- |
| The ocean, 8 ranks: ms for steps 1, 2, 3, and later ones | 170, 66, 52; 39.9 | 173, 70, 46; 36.0 | |
| The same with `--no-lending`, a later step | 168 | 166 and 192 | |
| `mailboxes`, rounds a second | 40 | 76 | 12 |
| Its pages fetched in a round | 2,900 | 1,200 | 1,100 |
| `shifting`, rounds a second | 413 | 448 | 175 |
| Four ranks with strips of five sizes: seconds; exchanges over 40 ms | | 0.6; none | 3.0 |

From its third step the ocean's loads need no message. On 5 nodes its 8 ranks took 56 and 62 ms with one beat for a node, 60 and 72 with one for each rank, and 48 to 64 before. So no gain is shown there.

On an idle 32-core guest, with 8 cores, as medians of three runs in turns. All other changes between the two commits count too.

| | be5a524, lending | 6543d3b |
| --- | --- | --- |
| The 1000 x 1000 stencil on tiles over TCP, 3,000 steps, seconds. MPI took 0.47 to 0.69 | 1.13 | 0.94 |
| The same from Fortran | 1.37 | 1.06 |
| `--layout global`, the first 24 steps, seconds | 5.39 | 4.94 |
| Rounds a second of `tiles`, `slot-sum`, `butterfly` | 8.1, 4,846, 423 | 10.9, 5,947, 588 |
| `split-rows`, `row-halo`, `allgather`, `scatter` | 60, 409, 1,405, 240 | 64, 399, 1,447, 238 |
| `pipeline`, `elimination`, `histogram`, whose ranges overlap | 7.9, 305, 507 | 6.7, 263, 461 |
| `column-halo` | 555 | 351 |
| `red-black -n 8`; the same without prefetching | 257; 438 | 373; 397 |

So tiles take 1.8 times as long as MPI, and miss their floor of 1.5. That has not been profiled. In 6543d3b a beat that was put off for a long unmapping gave the executor its last plan again.
With that mended, `column-halo` made 249 and 290 against 298 and 204, on a busy machine.

## What failed

- **Taking replay's requests for uses.** A script that was tried at the wrong barrier taught wrong cues. Replay now reports at the end of a stretch, if the script was right.
- **A cue for two beats running.** A page cannot have been rewritten between. Once learnt by mistake, it kept itself alive in the wrong phase.
- **Judging rewriting only at trials.** Pages moved on for as long as their loop had lasted. The last page of each run is now hashed as it is dropped.
- **A fault on each page on trial** cost the ocean 25 ms a trial. One now passes for 6 pages, and later for 32.
- **Ending a suspension only after an unbroken run of successes.** A monitor that looked every 60 rounds kept a halo off its plan for good.

## Global arrays: the floor is missed

`--layout global`, 8 ranks, where one thread takes 83 ms a step. Runs of one build vary by a quarter.

| design | ms a step |
| --- | --- |
| Before | 111 to 142 |
| Plans take every page that they can | 133 and 135 |
| Only pages whose writer stays the same | 128 |
| Nor those that drift | 137 |
| No plans | 106 to 131 |
| **No plans where the reader writes 16 of its copies or more; replay pulls and drops its copies in groups** | 121 to 168. Thirty steps took 4.8 and 5.5 s with the groups, 6.4 and 6.9 without, and 5.6 to 6.6 before |

A script that has lost some pages to plans loses track of the rest: unforeseen loads of halos rose from 180 a step to 370. And plans move only copies. Of a step, halos take 25 ms, the ice 35, and the water 55 to 85.
The last two are handoffs of pages that have several writers, one after another. The roofline of 43 ms needs handoffs in runs, which have not been built.
