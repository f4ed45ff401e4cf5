# Guesses that do no harm

Status: current.

It extends "Replays that do harm" in [prefetch.md](prefetch.md).

**The problem.** Programs that spin on flags ran up to 25 times slower with prefetching than without, and exchanges through strips stood still for 60 ms at a time.

## Causes

| symptom | cause | change |
| --- | --- | --- |
| Strips stand still for 60 ms | By reading: a rank was held for its pages for four times the usual hold, up to a twentieth of a lease. Ranks that held each other up raised the usual hold | The patience is fixed, and a site whose holds time out is suspended. No exchange of 1,332 took over 40 ms, in three runs |
| Each page of a buffer takes 50 ms | A reservation's patience runs by its holder's running time, which stood still, it seems because a thread that spins and yields is never seen to resume | The clock starts after 1.5 ms anyway |
| A fault on each page of a buffer | A script, or an earlier fault in the stretch, kept streams away from a page's second use | Streams follow those too |
| `red-black` at half speed | Each rank kept a page for a few faults' time, and the waits added up along the ranks | A short script's delays, waste and misses are set against the faults that it has spared |

Four ranks that put 2 MB and spin, in seconds, on a busy machine:

| | runs |
| --- | --- |
| Before | 20, the mean of two |
| `prefetch=false` | 2.1 to 4.3 |
| A replay is stopped once its holds that ended in vain outweigh its lines | 3.7 to 11.5 |
| All holds count, and the clock starts | 2.1, 2.3, 2.8 |
| Streams follow lines that are needed again | 2.0, 2.4, 2.5 |
| And pages that last faulted long ago | 1.6, 1.4, 2.2 |

`puts` went from 0.4 to 1.3 rounds a second to 2.9 to 9.6; without prefetching it makes 1.6 to 2.6. `red-black -n 8` went from 0.49 of its rate without prefetching to 0.80 and 0.86, and to 0.94 on an idle machine. `stencil -n 8` makes 0.8 to 1.0 of it,
and `pointer-chase -n 8` 0.87 to 1.0 over 1.5 s, most of which is learning. The target of 0.95 is missed for those three.

## One mechanism

`core/trust` serves cues, holds and replays alike. A failure halves a level that successes raise. One at level zero suspends the guess for twice as long as the last.

## What failed

- **Charging a wait at 60 µs a fault for every script.** `pipeline` holds its neighbours up by design, and fell from 6 rounds a second to 1. A line of a long script is now worth up to 200 µs, since it also spares a fight. On a loaded machine one run in several still falls so.
- **Setting delays against the lines that were needed.** Those include lines that faulted all the same, so `red-black` passed.
- **Judging a script's first replays.** Ranks that were still finding their order were suspended. The first four now count only if they are ruinous.
