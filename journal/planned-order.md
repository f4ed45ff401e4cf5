# A planned order for shared pages

Status: current.

**The problem.** The ocean on global arrays took 522 ms a step on 16 ranks, and one thread 158. [Scripts](prefetch.md) knew which pages a rank would need, but not who should have them first.

## The count

For one rank and step, with `--tiles 16`:

| stretch | pages that must move | hops in series | least time |
| --- | --- | --- | --- |
| Reading halos | 1,100 copies | 1 | 12 ms |
| Writing the water | 600 handoffs: two edges of six fields, the surface and two planes | A pipeline of four, since a page of the surface spans three tiles | 35 ms |
| Each of 120 subcycles | 2 handoffs and 2 copies | Two barriers, and one handoff between the even bands and the odd | 0.33 ms, so 40 |
| The ice's end and the sums | 40 handoffs | 8 on the page of sums | 3 ms |

So one writer a page allows about 90 ms. Before, a rank took 3,000 faults in a step, each a round trip or a fight.

## The design

| part | what it does | what showed its worth |
| --- | --- | --- |
| Precedence (`reservations`) | Requests for a stretch are ordered by the mirrored node number, reversed at each visit | A page between two bands changes hands once a subcycle, where it did three or four times |
| Beginning at the barrier (`replay`) | A rank asks for the next stretch's pages as it arrives. Owners answer once they have arrived too | With the line above, the subcycles of a step fell from 180 ms to 72, and to 53 once a page that had just been handed on was asked for again at once |
| Holding a rank at the barrier | A short stretch begins when its pages are mapped | 2,200 faults in a step's subcycles, over all ranks, became 270 |
| Handing copies back (`partings`) | The rank unmaps them on its way into the barrier | No invalidations in a steady loop. Not timed alone |
| Tests by local faults | A line on trial is fetched and left unmapped. A new script has nearly all its lines on trial once, which gives their true order | A test costs 25 µs and not a round trip. Streams had recorded 3,300 lines where 1,400 were needed, and one replay now weeds them |
| Drift | Lines that are needed a constant distance further on each time move with it | Unforeseen faults of the water's two stretches fell from 13,000 a step to about 300 |
| Wavefronts | A rank that keeps faulting on one flag goes in the order of the ranks | `pipeline.c` took 0.85 s and takes 0.31 |
| A mark for a second writer (`release`) | A checkpoint marks a page whose last version was another node's | Each new tracer's edges had waited for 500 saves a step, and now for about 70 |

The times of single parts are from a busy machine, in single runs. The counts are exact.

## What failed, and wrong guesses

- **A precedence alone, on the old scripts,** made a step slower: 600 ms. Streams record several arrays in batches, so a script's order was far from the true one, and the pipeline never flowed.
- **Taking the last fault for the process's position.** One misplaced line made all later ones seem late, and they were put behind it. The order decayed from step to step.
- **Waiting 8 ms for a rank that was itself waiting.** One wrong line then stalled a whole band. After 0.6 ms the page goes, and comes back.
- **Dropping a line whose page had not changed.** The ice converges halfway through its subcycles, so its script was learnt again in every step. Such a line is now put on trial, once.
- **Anchoring the drift in the longer list of pages** missed the true distance one time in three, and took a multiple of the row for it.
- **Keeping a page shut for 50 ms against a waiting thread.** The simulator's random advice stalled a calm run. The bound is now 1.6 ms.
- **Runs of pages in one message** were not built. In a profile the nodes polled for three quarters of a step, and no function of the engine had more than 1%. The time was in waiting.
- **Turning a wavefront round when it spun on.** One rank whose order had lapsed made all those after it turn. A wavefront from the last rank to the first now gets no help.
- **Backing off when guesses were late.** Those made at a barrier wait for the slowest rank, and narrowed the window to 16 pages. `tiles -n 16` made 1.5 rounds a second before that was put right, and 12 to 15 after.

## Where it stands

At 672fd7f and a few unrelated commits, on 16 cores of a 32-core guest whose other cores were busy. One thread took 230 ms a step there, and 158 on the idle guest.
Ranks in step suffer more from such noise than one thread does, but no idle run was made. Steps 5 to 14, with 22 fields and no checkpoints; medians in ms. At 16 ranks the digest was the serial one.

| | fdsm | one thread | floor |
| --- | --- | --- | --- |
| 16 ranks, three alternating runs | 240, 233, 226 | 226, 227, 240 | Level, so **not shown** |
| 12 ranks, one run | 256 | 175 | **Missed** |
| 9c3d9d4, 16 ranks, one run, busier | about 700 | 235 | |

The first three steps take 1.7, 0.6 and 0.3 s. In a later one the subcycles take 55 to 70 ms, with no fault to speak of. The water takes 100 against a least time of 35: any rank that is held up
holds up the three behind it, and at its end four ranks write each page of two planes. The halos take 40 to 50 against 12.

The seven programs, as times 692ce8b's speed. Nobody had tuned on the second set of sizes.

| | split rows | scatter | pipeline | row halo | allgather | column halo | sum | geometric mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The other sizes of [figures.md](runs/figures.md), one run | 18.7 | 43 | 5.2 | 4.4 | 2.6 | 3.0 | 2.3 | 6.2 |
| New sizes, 3 to 13 ranks | 9.1 | 81 | 3.2 | 5.2 | 2.9 | 3.1 | 2.7 | 6.0 |
| The same again | 8.6 | 60 | 2.9 | 4.3 | 2.5 | 2.3 | 2.2 | 5.0 |

Rounds a second of `fdsm bench` over 2 s, learning included, in single runs. The last column is pages fetched without prefetching over pages fetched with it, which stands in for the share that is used.

| | on | `prefetch=false` | used |
| --- | --- | --- | --- |
| `tiles -n 16` | **19.3** | 39.2 | 81% |
| `tiles -n 7` | **2.47** | 2.99 | 66% |
| `butterfly -n 16` | 680 | 507 | 85% |
| `pipeline -n 16` | 1.77 | 0.77 | All |
| `split-rows -n 16` | 19.3 | 18.0 | All |
| `scatter -n 16` | 4.96 | 4.47 | All |

`tiles` misses its floor. It swaps two grids at one place in the program, and its first script is borrowed from the loop that filled both. So pages that are only read begin as lines for stores,
and its two scripts take ten rounds or more to come apart. The rule that rests a harmful replay no longer fires there, since a page that leaves in its planned turn does not count as waste.

The packed ocean took 55 ms a step against 46 at 9c3d9d4 in one pair of runs, and 58 against 65 in an earlier one. That is not settled.
`transpose` made 4.64 rounds a second against 692ce8b's 3.17 in one pair of runs on 16 ranks, and was the slower on a crowded machine.
