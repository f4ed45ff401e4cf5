# The figures of 0.2.0

Builds and peers took turns, row by row, on 16 cores of an idle 32-core AMD EPYC guest (family 25, Linux 6.18, ext4), three runs each. "Now" is f1019e7; later changes to replays (3e8512f, 588685a) and to paging were not measured.
Rows marked * are of 8dd9c95, a little earlier, on another guest of that kind. Runs are short: 1 s, but 1.5 for `stores` and `locks`, 2 for tidewater, 5 for `failover`,
and 0.3 to 0.5 for reads and `idle`. Every ocean of 8 or 20 steps gave the serial digest, and each plate MPI's sum. The killed runs agreed with each other.

## Floors and targets

| work | result | floor | target |
| --- | --- | --- | --- |
| Ocean, a checkpoint each step | 1.63 times 692ce8b, and 1.63 over TCP; 3.19 times 5c3b647; 0.78 of the protected twin over TCP | 1.5 times: met | Level: missed |
| Overlapped, which can lose two steps | 1.09 times that; 0.85 of the twin, and 0.94 with neighbour waits | Faster: met over rings, level over TCP | 1.25: missed |
| No checkpoints | 2.51 times 692ce8b; 0.58 of the twin over TCP; 0.40 with both over TCP | 0.5: met after the first steps; 0.43 over all 20 | 0.85 and 0.6: missed |
| Global arrays | 3.30 times as long as one thread | **Missed** | Missed |
| Seven patterns, geometric mean | 5.2 times 692ce8b, or 3.3 without `scatter`. On other sizes 4.6 and 3.1. None is slower | 5: met, but **not on other sizes** | 20: missed |
| Prefetch on, against off | Faster in all fourteen | Met | Use of fetched pages was not measured |
| A sum over 16 ranks | 1.29 barriers, and 1.31 over TCP, in separate runs whose pairs gave 1.10 to 1.31; 3.04 times MPI's time over TCP | 1.2: **not shown** | Half: missed |
| A host lost every 60 s | 94%, scaled from single losses | | 95%: missed |
| 150 writers in a job | 1,670 handoffs and 2,100 sections a second; Jain index 0.75 to 0.81 in stores | | 8,700 and 0.95: missed |
| `fdsm_fetch_add` | 1.15 times Valkey in memory, 1.49 on disk | | 2: missed |
| Saturated writes | 2.91 times Valkey in memory and 2.39 on disk; over TCP 1.64 and 2.14 | | 2: met, but not over TCP in memory |
| A page that 350 hold; barrier of 400; Zipf | 3.18 ms; 4.03 ms; 172,000, and 59,000 over TCP | | 3.3 ms: met; 3.8 ms: missed; 160,000: met over rings |
| Tidewater | 31,400 faults a CPU-second, 1.51 times 692ce8b; 0.98 with `--strict` | | 50,000: missed |
| Memory | Idle, 25.0 MB. Busy, 105 MB beyond the pages and a tenth in tidewater, and 126 in `sweep` | | 25: barely met; 50: missed |

## Worse than 692ce8b

None of these was traced, except that the ocean without lending has lost its held syncs ([parcels.md](parcels.md)).

| | 692ce8b | now |
| --- | --- | --- |
| `sweep`, MB of a node under a limit of 67 | 122 | 200 |
| Tidewater, MB beyond a node's pages and a tenth | 58.7 | 105 |
| `idle`, MB | 23.7 | 25 |
| Barrier of 16, µs | 33.3 | 51.7 |
| Barrier of 400, ms | 3.31 | 4.03 |
| A write to a page that 350 hold, ms | 2.52 | 3.18 |
| `locks --strict`, memory | 1,840 | 1,430 |
| `transpose` | 2.81 | 2.31 |
| A lone write, memory, µs | 15.7 | 18.7 |
| `stores`, memory | 2,040 | 1,800 |
| `zipf` | 193,000 | 172,000 |
| `fetch-add`, memory | 94,200 | 84,800 |
| Saturated writes, memory | 461,000 | 417,000 |
| The ocean with no lending and no checkpoints, ms a step | 184 | 203 |
| `fan-out-read`, within its noise | 261,000 | 227,000 |

Most of that rise in memory was the benchmark's error. A node now has the block's file open twice, and `node_mb` counted it twice. Counted once, on the
development machine, `sweep` takes 133.5, 132.9 and 133.0 MB, and tidewater's overhead is 65.6, 65.5 and 65.6 MB. The 7 to 11 MB that remained were bytes on their way; [memory.md](memory.md#what-parcels-cost) has the fixes.
The other memory figures on this page are from before the correction.

The calls' rows were profiled later, old beside new, on a busy machine. The barriers are in [collectives.md](collectives.md), and `stores` and `locks` in [handoffs.md](handoffs.md).

| row | what was found |
| --- | --- |
| `zipf`, saturated writes | In single profiled runs they took 0.90 and 0.96 of 692ce8b's processor time for a call; three timed runs each were 11% and 17% slower in the median, with overlapping ranges. The new costs are packing a parcel and decoding it (1% and about 6%), and choosing a route for each batch (2% of `zipf`). Both pay between machines, and not on one |
| A lone write | Still 1 to 2.5 µs slower. Its save takes that same path, but it was not profiled |
| `fetch-add`; a write to a page that 350 hold | Not slower in alternating runs: 60,000 to 77,000 against 28,000 to 44,000, and 3.8 and 4.7 ms against 5.0 and 4.7. The machine was too busy for that to rule out the earlier loss |
| `locks --strict` | 1,978, 1,731 and 1,352 against 2,116, 1,628 and 1,293, one build after the other, so level within the noise |

`fdsm bench read-fault` no longer times a fault as it comes: its p50 is 0.5 µs, against 67 at 692ce8b, so its pages must arrive ahead of the loads. Both builds were timed with `prefetch=false`.

## Every run

### The ocean, ms a step

| | a checkpoint each step: steps 7 to 20 | all 20 | none: steps 7 to 20 | all 20 |
| --- | --- | --- | --- | --- |
| 5c3b647 | 784, 696, 738 | 798, 734, 762 | | |
| 692ce8b | 377, 372, 379 | 401, 393, 398 | 184, 179, 193 | 201, 197, 212 |
| 692ce8b, TCP | 429, 422, 484 | 452, 440, 505 | 229, 233, 252 | 254, 256, 280 |
| Now | 232, 231, 228 | 256, 254, 249 | 73.4, 66, 76.7 | 97.3, 89.4, 102 |
| Now, TCP | 263, 241, 276 | 287, 270, 310 | 89.3, 106, 113 | 119, 136, 141 |
| Neighbour waits | 226, 231, 256 | 247, 251, 290 | 69.6, 63.5, 69.1 | 91.6, 87.2, 93.2 |
| Neighbour waits, TCP | | | 95, 86.3, 89.6 | 126, 116, 120 |
| `--no-lending` | 353, 327, 385 | 378, 349, 400 | 199, 203, 204 | 221, 224, 225 |
| Overlapped | 211, 195, 226 | 226, 213, 242 | | |
| Overlapped, TCP | 262, 245, 268 | 277, 254, 290 | | |
| Overlapped, neighbour waits | 191, 183, 193 | 211, 197, 212 | | |
| Twin, shared memory | 162, 157, 178 | 170, 163, 179 | 31.2, 29.1, 32.9 | 31.7, 29.2, 32.4 |
| Twin, TCP | 176, 180, 195 | 176, 179, 203 | 42, 42.4, 42.9 | 42.2, 42.3, 43.2 |

Global arrays took 524, 512, 522 over steps 5 to 8, and one thread 161, 158, 152. The twin polls, with a core a rank.

A random node and its rank were killed within step 21 of 40, under `--no-node-restart`. The time lost is that of steps 20 to 40, less 21 steps at the earlier pace.

| a step before, ms | lost, ms | longest step, ms | a step of the last ten, ms |
| --- | --- | --- | --- |
| 233, 212, 237 | 3,752, 3,179, 3,367 | 2,798, 2,618, 2,244 | 279, 235, 278 |

The 94% supposes that the host is back after those steps. If it never is, the job goes on at about 85%.

### Patterns, seconds

Seven small C programs that are not in the repository, from which the patterns of `fdsm bench` were drawn. Nobody had tuned on the other sizes.

| | ranks and size | 692ce8b | now | ratio | `prefetch=false` | threads |
| --- | --- | --- | --- | --- | --- | --- |
| `split_rows` | 4; as tuned on | 2.36, 2.29, 2.38 | 0.571, 0.63, 0.543 | 4.1 | 2.38, 2.29, 2.37 | 0.0041, 0.0055, 0.0061 |
| `scatter` | 4; as tuned on | 3.71, 3.67, 3.68 | 0.0454, 0.0437, 0.0468 | 81.1 | 1.11, 1.07, 1.06 | 0.0002, 0.0001, 0.0002 |
| `pipeline` | 4; as tuned on | 2.31, 3.52, 2.81 | 0.895, 0.931, 0.895 | 3.1 | 1.88, 1.93, 1.98 | 0.0033, 0.0034, 0.0032 |
| `row_halo` | 4; as tuned on | 1.44, 1.56, 1.68 | 0.478, 0.412, 0.53 | 3.3 | 1.51, 1.62, 1.72 | 0.106, 0.0898, 0.0984 |
| `allgather` | 4; as tuned on | 0.833, 0.892, 0.957 | 0.254, 0.292, 0.302 | 3.1 | 0.948, 1.04, 1.05 | 0.0647, 0.0637, 0.0591 |
| `column_halo` | 4; as tuned on | 0.575, 0.461, 0.542 | 0.208, 0.207, 0.216 | 2.6 | 2.36, 2.4, 2.77 | 0.0162, 0.0159, 0.0204 |
| `allreduce` | 4; as tuned on | 0.481, 0.487, 0.61 | 0.129, 0.125, 0.148 | 3.8 | 0.481, 0.476, 0.547 | 0.0562, 0.0482, 0.0522 |
| `split_rows` | 7; 1301 x 233, 10 sweeps | 2.13, 1.96, 2.19 | 0.305, 0.217, 0.333 | 7.0 | 0.809, 0.749, 0.851 | |
| `scatter` | 6; 700 buckets of 3 | 0.931, 1.28, 1.44 | 0.0259, 0.0233, 0.0271 | 49.4 | 0.278, 0.264, 0.32 | |
| `pipeline` | 5; 311 rows of 730 | 0.689, 0.762, 0.891 | 0.34, 0.319, 0.294 | 2.4 | 0.63, 0.64, 0.679 | |
| `row_halo` | 12; 3 fields of 611 x 530, 70 stages | 0.697, 0.712, 0.73 | 0.194, 0.181, 0.191 | 3.7 | 0.541, 0.537, 0.533 | |
| `allgather` | 9; 23,000 values, 80 rounds | 0.437, 0.358, 0.415 | 0.159, 0.148, 0.164 | 2.6 | 0.666, 0.628, 0.685 | |
| `column_halo` | 6; side 190, 120 sweeps | 0.616, 0.595, 0.668 | 0.211, 0.222, 0.231 | 2.8 | 1.99, 1.98, 2 | |
| `allreduce` | 11; 400 rounds | 0.37, 0.366, 0.344 | 0.177, 0.16, 0.176 | 2.1 | 0.802, 0.802, 0.85 | |

### The rest

Operations a second, unless a unit is given. Workloads that stand for jobs now restore, and so lend; `--strict` is what 692ce8b's did.

| | 692ce8b | now | now, TCP | beside it |
| --- | --- | --- | --- | --- |
| Lone write, memory, µs * | 15.7, 13.9, 16.6 | 18.7, 17.7, 18.7 | 72.7, 55.8, 68.6 | Valkey: 299, 223, 274 |
| Lone write, disk, µs * | 582, 389, 471 | 582, 389, 455 | 614, 455, 549 | Valkey: 1,393, 1,196, 1,327 |
| Saturated writes, memory * | 460,946, 513,399, 419,866 | 386,335, 464,355, 416,875 | 208,838, 257,942, 235,255 | Valkey: 143,264, 146,144, 138,864; its other set-up: 83,280, 112,160, 95,216 |
| Saturated writes, disk * | 117,255, 121,527, 114,079 | 120,327, 133,381, 119,106 | 107,878, 113,579, 106,953 | Valkey: 44,224, 53,456, 50,384; its other set-up: 23,909, 24,208, 22,366 |
| `fetch-add`, memory * | 87,178, 96,686, 94,157 | 84,828, 88,693, 82,365 | 47,783, 50,915, 47,990 | Valkey: 76,786, 65,809, 73,515; its other set-up: 47,993, 41,947, 40,477 |
| `fetch-add`, disk * | 47,202, 48,394, 52,243 | 47,665, 45,974, 49,872 | 32,922, 33,900, 29,501 | Valkey: 32,024, 33,328, 26,561; its other set-up: 21,533, 25,127, 24,409 |
| `cached-read`, ns * | 34.3, 34.3, 50.7 | 34.3, 34.3, 48.6 | | |
| `mapped-hit`, to native * | 1.04, 0.982, 1 | 0.978, 1, 0.956 | | |
| `zipf`, memory * | 193,393, 198,412, 181,969 | 172,053, 178,306, 167,601 | 64,671, 58,959, 52,862 | |
| `fan-out-write`, ms * | 2.52, 2.52, 2.52 | 3.31, 3.18, 3.11 | | |
| `fan-out-read` * | 151,317, 262,864, 261,117 | 229,970, 108,444, 226,752 | | |
| Barrier of 400, ms * | 3.31, 3.31, 2.98 | 4.03, 4.39, 3.9 | | |
| `idle`, MB * | 23.7, 23.8, 21.7 | 24.2, 25, 25.2 | | |
| `read-fault`, no prefetch, µs | 66.6, 70.7, 55.8 | 68.6, 70.7, 66.6 | 101, 108, 103 | |
| Barrier of 16, µs | 50.7, 29.9, 33.3 | 58.9, 42.5, 51.7 | 186, 124, 158 | |
| Sum of 16, µs | | 70.7, 46.6, 66.6 | 215, 137, 207 | MPI over TCP: 69.3, 60.4, 68.1; over shared memory: 2.7, 2.3, 2.6 |
| `stores`, memory | 1,961, 2,215, 2,041 | 1,677, 1,805, 1,942 | | `--strict`: 1,829, 1,848, 1,622 |
| `stores`, disk | | 1,636, 1,848, 1,674 | 1,380, 1,443, 1,324 | |
| `locks`, memory | 1,902, 1,837, 1,535 | 2,368, 2,307, 1,992 | | `--strict`: 1,428, 1,641, 1,344 |
| `locks`, disk | | 2,106, 2,100, 1,681 | 1,214, 1,096, 1,103 | |
| Tidewater, faults a CPU-second | 21,904, 20,141, 20,848 | 33,751, 31,392, 28,926 | 22,372, 23,738, 20,288 | `--strict`: 20,784, 20,507, 19,291 |
| Its faults a second | 301,592, 283,655, 302,252 | 494,859, 457,593, 420,138 | 332,734, 355,662, 298,724 | `--strict`: 294,551, 285,131, 273,938 |
| Its demand faults a second | 44,799, 42,256, 45,655 | 63,586, 59,063, 54,089 | 39,193, 41,448, 35,201 | `--strict`: 41,361, 39,964, 38,263 |
| Its p99.9, ms | 50.9, 56.1, 50.9 | 31.2, 31.7, 34.1 | 49.8, 45.6, 54 | `--strict`: 41.4, 45.6, 44.6 |
| Its longest wait, ms | 73, 76.2, 80.5 | 51.1, 48.2, 54.2 | 67.8, 68.2, 79.2 | `--strict`: 63.1, 70.1, 70.6 |
| Its overhead, MB | 58.7, 60.7, 56.7 | 106, 101, 105 | 97.9, 90.6, 88.8 | `--strict`: 98.9, 96.7, 99.2 |
| `stencil` | 187, 191, 179 | 457, 472, 411 | | |
| `red-black` | 155, 148, 140 | 418, 416, 386 | | |
| `transpose` | 2.81, 3.3, 2.72 | 2.31, 2.48, 2.09 | | |
| `pointer-chase` | 33,417, 33,321, 30,550 | 42,829, 43,091, 29,984 | | |
| `lock-updates` | 5,401, 5,332, 4,867 | 63,598, 60,938, 55,901 | | |
| `sweep`, pages | 66,783, 70,054, 70,725 | 77,765, 72,869, 68,393 | | |
| `sweep`, MB | 120, 122, 122 | 200, 200, 201 | | |
| `failover`, s | 1.382, 1.372 | 1.373, 1.378, 1.377 | | |
| Heat, 1000, s | | 0.589, 0.659, 0.575 | 0.79, 0.815, 0.807 | MPI over TCP: 0.304, 0.276, 0.288 |
| Heat, 5000, s | | 1.38, 1.25, 1.55 | 1.47, 1.19, 1.51 | MPI over TCP: 1.24, 1.24, 1.33; Fortran: 1.5, 1.6, 1.53 |

Valkey ran in two of the set-ups of `bench/compare`, not all, so its best may be higher. 692ce8b's `failover` has two runs, from the earlier guest.

## Not measured again

These are from earlier builds, and have left the manual.

| | |
| --- | --- |
| etcd on disk | A write took 1,688 µs; saturated, 14,107 a second |
| Peers on another machine | ArgoDSM's read fault, 191 µs. Central-DSM: 40,000 Zipf calls and 8,720 handoffs a second, 6.6 ms to write a page that 350 hold, 7.6 ms for a barrier of 400 |
| Hops over ten million migrations, random and in turns | Mean 2.01 and 1.93; most 6 and 5 |
| `failover` with a lease of 400 ms, in a memory file system | Longest wait 0.48 s |
| An hour's soak on seven nodes | 55 million migrations through 709 faults. The node that never failed stayed under 34 MB, and the logs at about 10 MB a node |

## Many machines, at 692ce8b

Its charts, and their data, are in that commit's `docs/charts`.

100 machines with 4 cores each and four nodes a machine, at default settings. Single runs. The machines are joined by tunnels
that use those cores, and they share their hosts: one build's rate varied by a factor of two within an hour.

### The ocean

| `fdsm-ocean --reference --steps 15`, 400 hosts | steps an hour | gain over 870cbbc | target |
| --- | --- | --- | --- |
| Barriers, two runs | 1,419 and 1,202 | 1.13 and 1.24 | 1,500: missed |
| Neighbour waits | 1,567 | | 3,000 and half the twin: missed |
| The TCP twin, unprotected | 7,996; over 70 steps 10,460 | | |

All gave the serial digest. Each of the 120 subcycles waits for the slowest of 400 saves. A run of 70 steps went through all the
failures below to the twin's digest, at 1,047 steps an hour with no spare hosts.

### Tidewater

`fdsm bench tidewater --spread-boundary --step-faults 2500`, with 160 MB a rank, 61% writes, and every value checked.
Most faults are fetched ahead, so p50 is 40 ns in every row.

| hosts | seconds | faults a second | a host | on demand | p99.9 | longest | busiest node's CPU to the median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50 | 15 | 172,000 | 3,450 | 29,000 | 81 ms | 231 ms | 1.3 |
| 100 | 15 | 267,000 | 2,670 | 57,000 | 93 ms | 220 ms | 1.4 |
| 200 | 15 | 327,000 | 1,630 | 89,000 | 106 ms | 249 ms | 1.6 |
| 400, a full 64 GB | 300 | 558,000 | 1,390 | 118,000 | 100 ms | 371 ms | 1.5 |

The targets, 2 million a second and 80% of the rate a host at 50, are missed. The machines are half idle, because each step waits
for the slowest rank's chain of unhinted reads. In short runs that took turns, this version made 600,000 to 642,000 and 870cbbc made
692,000 to 867,000. So it is a quarter slower here, and [only part of the cause is known](real-machines.md).

| across machines | result |
| --- | --- |
| 150 writers of `fdsm_fetch_add`, on 38 machines | 20,500 a second; Jain index 0.99; longest wait 3.3 medians |
| 150 writers of plain stores | 250 handoffs a second; Jain index 1.00; one was passed twice |
| A write to a page that 350 hold, on 88 machines | p50 8.8 ms; longest 34 ms |
| 350 nodes reread 2,000 pages | 2.2 s |

### Failures

400 tidewater clients outside a job keep every core busy, and their longest wait with no failure is 0.3 to 1 s.
The ocean's column is from another run with the same failures.

| failure | longest wait of a healthy client | all copies whole | the ocean has finished another step |
| --- | --- | --- | --- |
| One machine loses power, three times | 1.98, 1.99 and 2.18 s; with 870cbbc 3.8 s | 20 to 21 s | 8.6 s |
| Two, 0.6 s apart | 2.74 s | 19 s | 8.6 s |
| One is paused for 5 s | 1.89 s | 7 s | 9.3 s |
| One is cut off | 2.35 s | | |
| One link is cut in one direction | 1.39 s | | No restart |
| A tenth are cut off for 7 s | 2.7 s; 9.1 s on shards that lost three keepers | 8.5 s after healing | 8.9 s after healing |

So the 2 s bound was missed in two of six single failures. The targets of 30 s for the copies and 10 s for the job are met.
No client read a wrong value. Outside the failed machines, eight were fenced: each had unsaved stores on a shard that lost three keepers.

1,000 clients with 24 MB each, ten a machine, made 280,000 faults a second and went through a power loss. The 990 that
survived all finished, with every value right. The longest wait was 3.5 s, all copies were whole after 22 s, and the busiest
node used 1.7 times the median's processor time.
