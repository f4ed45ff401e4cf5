# Programs as people write them

Status: current.

**The problem.** fdsm was fast only where a program packed its halos by hand. Lending alone did little for plain global arrays: read-ahead
took pages from ranks that were still using them, and a page with several writers changed hands at nearly every store.

Figures are from an otherwise idle 32-core AMD EPYC guest, confined to 16 cores, with disk durability. The seven programs are C originals of
`fdsm bench`'s patterns, on 4 ranks. Seconds, as medians of three alternating runs; columns marked (1) are single runs.

| program | 692ce8b | 58d3385 (1) | a038f85 | the same without replay (1) | without turns (1) | without prefetch (1) |
| --- | --- | --- | --- | --- | --- | --- |
| split rows | 2.66 | 0.54 | 1.11 | 0.71 | 0.92 | 2.46 |
| scatter | 3.97 | 0.038 | 0.045 | 0.053 | 1.09 | 1.14 |
| pipeline | 2.67 | 1.36 | 1.21 | 1.44 | 0.91 | 1.93 |
| row halo | 1.69 | 0.42 | 0.50 | 1.00 | 0.44 | 1.75 |
| allgather | 1.01 | 0.31 | 0.29 | 0.41 | 0.29 | 1.11 |
| column halo | 0.65 | 0.24 | 0.23 | 0.23 | 0.23 | 2.84 |
| sum by hand | 0.60 | 0.12 | 0.14 | 0.15 | 0.15 | 0.54 |
| geometric mean against 692ce8b | | 5.4 | 4.9 | 4.4 | 3.6 | 1.1 |

Without prefetch the exchange's pushes are off too, and they are most of the gain in the last three rows. The later commits, described below, were timed
only on a busy machine: 0.61 to 0.95, 0.06, 0.91 to 0.99, 0.37 to 0.45, 0.31 to 0.52, 0.18 to 0.25 and 0.13 to 0.18.

Scripts have since been given [a planned order](planned-order.md), which replaces what is said here of their claims and tests.

## The design

The prefetcher can ask for a page, and have one stay. `coherence/stays` bounds the second, and keeps needed requests in their order.
A request says whether it is a guess, and is pressed once a program waits for it.

| part | what it does | why that way |
| --- | --- | --- |
| Scripts | Replay a stretch between two meetings | A fetched page no longer faults, so lines are tested by leaving them out. Unmapped markers would be cheaper tests, but need a hook in the safety code |
| Claims | Keep the pages that a process is about to write from other nodes' guesses | A page that has changed shows how far the process is, with no fault |
| Turns | One process gathers all the pages that it fights over, for a slice of time | Holding each page longer cannot help a program that goes round 64 of them |
| Streams | Lead by a third of their length, and are fenced where they last ended | At twice their length, each overshoot caused a larger one next door: 68,000 handoffs in a step of the ocean, and then 14,500 |

## What failed

- **Telling stretches apart by their faults alone** (5d70343). The ocean's phases share pages, so short ones replayed the long ones' scripts. A barrier now
  carries a hash of its callers. Faults still choose among the scripts of one place, as when two arrays are swapped.
- **Letting advice reorder needed requests.** A writer could be passed twice. Now advice says only when the page leaves.
- **Holding a page for a process that waits for a higher one.** Ranks went in single file. It now holds for one fault's time, and only across arrays.
- **One fixed order among three writers or more** (a038f85). Pages went down a tidy pipeline, but it took longer to settle: 0.56 to 1.0 s against 0.58 to 0.62.
- **Turns at the third repeated fault** (until a038f85). With 1,000 pages and 12 ranks they were six times slower than no prefetch. They now begin once the fight has cost
  more than they will.
- **Turns over hundreds of pages.** With 375 pages and 12 ranks, a first round took 1 s against 2.5 without, but a second took 9 s: four ranks took short turns
  in which they did little. Starting the slice only once the pages had come did not help, and the cause is not known. Turns are limited to 128 pages.
- Early saves, last in 692ce8b, never overlapped anything.

## Replays that do harm

`tiles -n 16` was up to twice as slow as with no prefetch. Each of its pages has two or three writers, which all reach it at about the same time, so no order holds. A page that was
replayed is conceded unused and asked for again, and 14,000 pages moved in a round, against 5,000. Means for one rank's stretch, on 16 ranks:

| pattern | lines known to be needed | wasted: conceded and asked for again | missed: fetched, gone, and faulted on |
| --- | --- | --- | --- |
| tiles | 151 | 342 | 38 |
| pipeline | 1,292 | 958 | 2,166 |
| split-rows | 346 | 174 | 0 |
| row-halo, elimination, butterfly, red-black, stencil, transpose | 12 to 252 | 0 to 8 | 0 |

| option | result |
| --- | --- |
| Time stretches with and without their script | Argued. One rank's replay slows the others, and all wait at the same barrier |
| Rest when waste exceeds need | Cured tiles, but split-rows fell from 9.0 and 9.4 rounds a second to 6.3 and 6.8. A few of its ranks waste four times their need while they settle who goes first |
| Count misses as waste too | Pipeline rested as well, and its median fell from 0.77 rounds a second to 0.66, in runs that varied from 0.4 to 3.2 |
| **Rest when waste exceeds need, with more than 12 misses** | Chosen. The place in the program goes without scripts for 16 stretches, doubling to 1,024. Split-rows and the packed ocean never rested |

Rounds a second of `tiles -n 16`, alternating on 16 cores of a busy machine: 6.6, 9.9 and 8.5 before; 13.3, 15.6 and 9.2 after; 13.1, 14.4 and 5.8 without prefetch.
Those were taken with misses counted as waste. The final rule, on a busier machine, made 3.35, 3.18 and 3.15, against 3.44, 3.22 and 3.37 without prefetch.
The first harmful replay is still paid for in full.

## What is missed

| | result | cause |
| --- | --- | --- |
| Twenty times 692ce8b | About five | A page that moves costs some 15 µs over its two nodes, in a request and a grant of its own. Runs share packets and page-table calls, but not messages. Scripts take several rounds to settle, and a page's first handoff is still saved |
| The ocean on global arrays, 16 ranks, faster than one thread | 470 to 600 ms a step, against 160; packed, 80 | Each of 120 subcycles passes shared pages three or four times in series, 1.5 ms in all. Ice-free pages are rewritten with the same bytes, so claims cannot see them used. The step's tracer is new each time |
| 150 writers in a job: 8,700 handoffs a second, and Jain 0.95 in stores | 1,520 and 0.73 to 0.87, nobody passed twice; 692ce8b made 895 | Not traced at that size. Turns make no difference to it. Among 24, waking a node and then its thread took most of a handoff |
| The same under one lock: 8,700 | 2,240; 692ce8b made 590 | Not profiled |

Tidewater, 16 ranks of 32 MB: 605,000 faults a second as a job and 328,000 with `--strict`, against 309,000.

## Writers of unchanged bytes

A guess at writing counts as used only if the page's digest changes. The ocean's land tiles store zeros to empty pages, so their
streams never grew. At 400 hosts the median node took 242 demand faults to fill its 160 MB, and some took 11,000 to 22,000, at 3 to 19 ms each,
while everyone waited. No pattern showed it, since they all store new values, and on one machine a fault takes 21 µs.

Unchanged pages now cost a stream nothing if its next fault is just where its lead ends. Two ranks that each store zeros to 64 MB took
19,581 faults before and 1,914 after; with other bytes, 202 and 189. The lead still grows only by a page every third fault there.

Wrong guesses before the counters were read: hinting the halos, and a longer reading lead. The first step at 400 hosts waited 18 s without them,
and 20 and 21 s with them.
