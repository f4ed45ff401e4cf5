# The figures of each version

## The figures of 0.3.0

c6502c88 took turns with be5a524, three rounds, on 16 cores of an otherwise idle 32-core AMD EPYC guest (Linux 6.18), both at default settings. The fixes after c6502c88 were not timed.
No run failed or was dropped, and every ocean gave its twin's digest. The guest waited at most 2.1 s a round for its host's cores.

Each call was `bench/compare --cores 16 --scratch /var/tmp --repeats 1`, with the row and options below. To save time, a wrapper kept the twins' digests and the pace of `long-kills` from call to call.
`long-kills` was shortened from five minutes and its MPI ran once; rows of 40 steps are short of the 200 that the targets name. be5a524's oceans ran 30 steps.

| row; steps an hour unless a unit is given | runs 1; 2; 3 | beside it | ratio of medians | floor | target |
| --- | --- | --- | --- | --- | --- |
| `long-kills --length 190` | 67,826; 67,620; 67,368 | MPI 146,459 | 0.46 | 0.55: **missed** | 0.85 |
| `ocean-auto` | 78,552; 84,563; 81,937 | `ocean-bare` | 1.06 | 0.95: too short to judge | 0.99 |
| `ocean-bare` | 70,379; 77,595; 80,733 | MPI 128,152; 142,824; 146,079 | 0.54 | 0.7: **missed** | 0.95 |
| | | be5a524 10,911; 12,154; 9,089 | 7.1, on unlike lengths | | |
| `ocean-tcp` | 46,113; 51,238; 47,639 | MPI 88,137; 113,389; 95,060 | 0.50 | 0.6: **missed** | 0.9 |
| `ocean-5-nodes` | 70,184; 79,232; 69,744 | `ocean-bare`'s MPI | 0.49 | 0.45: met | 0.9: missed |
| `ocean-each-step --ocean-steps 40` | 14,409; 14,670; 14,472 | MPI, three copies 20,472; 19,514; 18,726 | 0.74 | 1.25: **missed** | 2 |
| | | be5a524 6,691; 7,272; 5,395 | 2.2 | | |
| `ocean-overlap --ocean-steps 40` | 17,199; 15,710; 16,836 | `ocean-each-step`'s MPI | 0.86 | 1.5: **missed** | 2 |
| `ocean-global --ocean-steps 40` | 8,583; 9,379; 8,332 | One thread 22,340; 23,268; 23,565 | 0.37 | 1.2: **missed** | 3 |
| `allreduce --seconds 1`, µs | 1.49; 1.52; 1.42 | MPI 2.5; 2.8; 2.8 | 0.53 of the time | 4: met | Faster: met |
| `allreduce-tcp --seconds 1`, µs | 76.8; 78.8; 80.9 | MPI 66.8; 70.2; 67.8 | 1.16 times as long | 1.2: met, by less than the noise | Faster: missed |
| `heat-1000-tcp`, s | 0.733; 0.482; 0.616 | MPI 0.274; 0.29; 0.276 | 2.2 times as long | 1.5: **missed** | 1 |
| `write-disk --seconds 2`, µs | 664; 549; 614 | be5a524 893; 746; 991 | 0.69 of the time | 0.75: met | 0.5: missed |
| `restart-rare`, s | 1.76; 1.11; 1.9 | | | 1: **missed** | 0.4 |
| Of that, stopped | 0.828; 0.711; 0.813 | | | | |
| Of that, slow | 0.927; 0.403; 1.09 | | | | |

`ocean-auto` was faster than `ocean-bare` in each round. The cause was not traced; `ocean-bare` always ran first.
`long-kills` is below the 0.51 of 3cb2e633 (70,481; 72,773; 73,296 beside 142,562, with `--length 255`). That was on another guest and not in turns, so it is not known whether the code became slower.

| `long-kills`: 3,725 steps, digest d232607af6e1c609 | runs 1; 2; 3 | MPI |
| --- | --- | --- |
| Seconds | 198; 198; 199 | 91.6 |
| Kills | 3; 3; 3 | 0 |
| Time lost, % | 17.9; 17; 17.3 | 0.15 |
| A step's p50, ms | 42; 44; 44 | 24 |
| p99 | 94; 94; 104 | 30 |
| p99.9 | 125; 126; 145 | 31 |
| Longest | 567; 537; 1,945 | 36 |

| | a step's p50, ms | its peer's | CPU seconds | its peer's |
| --- | --- | --- | --- | --- |
| `ocean-auto` | 43; 39; 40 | | 154; 144; 148 | |
| `ocean-bare` | 49; 44; 42 | 28; 25; 25 | 162; 144; 138 | 98.8; 88.5; 86.7 |
| The same, be5a524 | 317; 288; 377 | | 169; 151; 200 | |
| `ocean-tcp` | 76; 70; 73 | 41; 31; 38 | 245; 220; 234 | 140; 109; 129 |
| `ocean-5-nodes` | 45; 42; 47 | | 126; 113; 121 | |
| `ocean-each-step` | 238; 229; 232 | 172; 183; 190 | 149; 145; 144 | 41.8; 38.5; 40.2 |
| The same, be5a524 | 525; 485; 617 | | 242; 215; 284 | |
| `ocean-overlap` | 203; 220; 202 | | 126; 132; 129 | |
| `ocean-global` | 370; 355; 386 | 153; 151; 152 | 270; 248; 278 | 7.42; 7.15; 7.06 |

| p99, µs | runs 1; 2; 3 | beside it |
| --- | --- | --- |
| `allreduce` | 3.1; 2.34; 2.66 | MPI 5.5; 5.3; 5.5 |
| `allreduce-tcp` | 256; 307; 373 | MPI 138; 142; 157 |
| `write-disk` | 1,229; 1,008; 1,360 | be5a524 1,393; 1,130; 1,589 |

## The figures of 0.2.0

Builds and peers took turns, row by row, on 16 cores of an otherwise idle 32-core AMD EPYC guest (Linux 6.18), three runs each. "Now" is c80e374; after the three small fixes up to 8a65a51 only the ocean was timed again, in a third sitting of four rounds.
There were two sittings, each on a fresh guest. The first had the ocean, the patterns, the sum and the plates. The second had the rest, and three more runs of the ocean's rows with checkpoints,
because in the first sitting's third round the guest waited 64 s for its host's cores. No run was dropped. Runs are short: 1 s, but 5 for `stores`, `locks` and `failover`, 2 for tidewater,
and 0.3 to 0.5 for lone writes, reads, the barrier of 16 and `idle`. Every ocean gave the serial digest, the killed ones too, and each plate MPI's sum. Ratios are of medians.

### Floors and targets

The ocean's figures are of steps 7 to 20, unless they say all 20.

| work | result | floor | target |
| --- | --- | --- | --- |
| Ocean, a checkpoint each step | 1.52 times 692ce8b by all ten rounds, and 1.49 over all 20 steps. Six rounds at c80e374 gave 1.49 (1.71, 1.47, 0.73, 1.55, 1.54, 1.53), and four at 8a65a51 gave 1.55 (1.62, 1.40, 1.53, 1.50). Over TCP 1.59 and 1.58. 2.97 times 5c3b647; 0.75 of the protected twin over TCP | 1.5 times: met over rings **by less than the noise**, and not with the first steps; met over TCP | Level: missed |
| Overlapped, which can lose two steps | 1.19 times that, and 1.06 over TCP; 0.89 of the twin | Faster: met, in five rounds of six on each transport | 1.25: missed |
| No checkpoints | 2.85 times 692ce8b; 0.64 of the twin over TCP; 0.41 with both over TCP | 0.5: met after the first steps; **0.48 over all 20** | 0.85 and 0.6: missed |
| Global arrays, no checkpoints | 2.15 times as long as one thread; 2.42 on 14 ranks with 12 fields | **Missed** | Missed |
| Seven patterns, geometric mean | 6.6 times 692ce8b, or 4.4 without `scatter`. On new sizes 6.4 and 4.3. None is slower | 5: met | 20: missed |
| Prefetch on, against off | Faster in all fourteen. But `tiles -n 16` took twice as long in [another run](../planned-order.md#where-it-stands) | On any program: **missed** | Use of fetched pages was not measured here |
| A sum over 16 ranks | 1.12 to 1.16 barriers, and 1.06 to 1.08 over TCP; over TCP 2.77 times MPI's time | 1.2: met | Half: missed |
| Tiled stencil, order 5000, to MPI over TCP | C 1.09, and 1.26 over TCP; Fortran 1.29 and 1.17. The worst run took 1.48 | 1.2: **missed in two of four** | |
| Order 1000 | C 1.73 and 2.39; Fortran 2.07 and 3.04 | 1.2: **missed** | |
| A host lost every 60 s | 96%, scaled from single losses | | 95%: met by arithmetic, not run |
| 150 writers in a job | 2,990 handoffs and 3,820 sections a second; Jain index 0.91 to 0.93 in stores; 6 to 17 passed twice | | 8,700, 0.95 and none: missed |
| `fdsm_fetch_add` | 1.12 times Valkey in memory, 1.47 on disk | | 2: missed |
| Saturated writes | 2.99 times Valkey in memory and 1.89 on disk; over TCP 1.66 and 1.87 | | 2: met only over rings in memory |
| A page that 350 hold; barrier of 400; Zipf | 3.31 ms; 4.16 ms; 182,000, and 56,700 over TCP | | 3.3 and 3.8 ms: missed; 160,000: met over rings, in two runs of three |
| Tidewater | 25,200 faults a CPU-second, 1.20 times 692ce8b; 0.81 with `--strict` | | 50,000: missed |
| Memory | Idle, 24.7 MB. Busy, 48.7 MB beyond the pages and a tenth in tidewater, and 46.5 in `sweep` | | 25 and 50: met by the medians; one run each took 25.05 and 52.8 |

### Worse than 692ce8b

| | 692ce8b | now | cause |
| --- | --- | --- | --- |
| Barrier of 400, ms | 2.98 | 4.16 | Partly what 400 nodes do on their timers ([collectives.md](../collectives.md)) |
| A lone write, memory, µs | 14.2 | 18.7 | Not traced |
| A write to a page that 350 hold, ms | 2.52 | 3.31 | Not traced |
| Barrier of 16, µs | 36.4 | 44.5 | Not traced; [other sittings](../collectives.md) had them nearly level |
| `transpose` | 2.95 | 2.35 | Not traced |
| Tidewater with `--strict`, faults a CPU-second | 21,000 | 17,000 | Not traced |
| The ocean with no lending and no checkpoints, ms a step | 170 | 201 | Not traced; it was level once [syncs were held again](../parcels.md). The best run took 181 |
| A lone write, disk, µs | 422 | 487 | Within the noise |
| Saturated writes, disk | 111,000 | 95,200 | Not traced |
| `fetch-add`, memory | 93,600 | 82,400 | Not traced |
| `zipf` | 205,000 | 182,000 | Not traced |
| `fetch-add`, disk | 51,100 | 47,000 | Within the noise |
| `cached-read`, ns | 34.3 | 36.4 | Not traced |
| Saturated writes, memory | 444,000 | 428,000 | Within the noise |
| `idle`, MB | 24 | 24.7 | Not traced |

Some rows are also below f1019e7's, which were taken on another guest and not in turns with these: tidewater (458,000 faults a second, and 31,400 a CPU-second), `stencil` (457), `red-black` (416),
saturated writes on disk (120,000) and `fan-out-read` (227,000). 692ce8b's figures for tidewater, `stencil` and those writes were at most 9% lower on this guest, which explains only part of that.
Three were then traced, in turns with 9c3d9d4 on a busy machine, and **none is mended**:

| a second | 9c3d9d4 | now | now, `replay=false` | cause |
| --- | --- | --- | --- | --- |
| `stencil` | 445, 482 | 286, 321 | 391, 379 | The [planned order](../planned-order.md). It takes fewer faults, but a sweep is slower, probably since ranks wait for their turns at the pages that straddle two bands |
| `red-black` | 424, 422 | 273, 266 | 477, 417 | The same |
| Tidewater | 238,000, 276,000 | 237,000, 225,000 | 232,000, 213,000 | It fetches 1.3 pages for each fault in a run of 2 s, where it fetched 0.8. Without subscribing to a strip at its first invalidation (3984d77) that is 1.1. Five minutes at 400 hosts fetched 0.8 |

At 8a65a51 a step of the ocean took 233, 240, 243 and 254 ms, against 377, 337, 371 and 381 of 692ce8b. Over TCP it took 282 against 455, and with no checkpoints 66 against 189, as medians.

`fdsm bench read-fault` is timed with `prefetch=false` in both builds, since its pages otherwise arrive ahead of the loads.

### Every run

#### The ocean, ms a step

| | a checkpoint each step: steps 7 to 20 | all 20 | none: steps 7 to 20 | all 20 |
| --- | --- | --- | --- | --- |
| 5c3b647 | 790, 717, 669 | 825, 773, 710 | | |
| 692ce8b | 413, 354, 363, 349, 358, 374 | 430, 368, 381, 368, 374, 389 | 182, 165, 170 | 201, 183, 187 |
| 692ce8b, TCP | 511, 448, 488, 436, 421, 450 | 539, 465, 500, 456, 439, 480 | | |
| Now | 242, 242, 498, 225, 232, 244 | 260, 256, 474, 242, 248, 260 | 63.9, 59.6, 57.5 | 81.5, 76.5, 80.2 |
| Now, TCP | 303, 261, 549, 277, 241, 287 | 319, 280, 488, 287, 260, 310 | 98.9, 92.7, 77.9 | 115, 114, 92.2 |
| Neighbour waits | 242, 219, 248 | 258, 228, 264 | 67.8, 66.6, 49.5 | 81.9, 79.9, 63 |
| `--no-lending` | 356, 340, 325 | 370, 355, 364 | 201, 181, 326 | 213, 199, 400 |
| Overlapped | 256, 200, 231, 203, 200, 203 | 256, 204, 288, 209, 209, 207 | | |
| Overlapped, TCP | 298, 267, 415, 244, 240, 263 | 302, 275, 415, 249, 252, 271 | | |
| Overlapped, neighbour waits | 216, 210, 202 | 222, 211, 207 | | |
| Twin, shared memory | 182, 162, 168, 150, 158, 177 | 183, 165, 177, 153, 161, 180 | 32.4, 25.9, 22.4 | 32.4, 26.4, 22.2 |
| Twin, TCP | 190, 170, 194, 153, 171, 191 | 191, 174, 191, 155, 173, 194 | 38.4, 39.9, 30.8 | 38.8, 41, 31.8 |
| Global arrays | 620, 572, 578 | 670, 599, 612 | 348, 319, 345 | 401, 382, 394 |
| One thread | | | 173, 160, 158 | 173, 161, 159 |
| One thread, on global arrays | | | 174, 164, 168 | 176, 164, 166 |
| Global arrays, 14 ranks, `--tiles 14 --fields 12` | | | 353, 298, 351 | 428, 363, 410 |
| One thread, that size | | | 145, 135, 149 | 145, 136, 150 |

The twin polls, with a core a rank. A random node and its rank were killed within step 21 of 40, under `--no-node-restart`. The time lost is that of steps 20 to 40, less 21 steps at the earlier pace.

| a step before, ms | lost, ms | longest step, ms | a step of the last ten, ms |
| --- | --- | --- | --- |
| 245, 250, 235 | 2,050, 2,244, 2,194 | 1,743, 1,735, 1,798 | 278, 288, 260 |

The 96% supposes that the host is back after those steps. If it never is, the job goes on at about 88%.

#### Patterns, seconds

Seven small C programs that are not in the repository, from which the patterns of `fdsm bench` were drawn. The new sizes were chosen for this run, before any result.

| | ranks and size | 692ce8b | now | ratio | `prefetch=false` | threads |
| --- | --- | --- | --- | --- | --- | --- |
| `allreduce` | 4; as tuned on | 0.608, 0.565, 0.631 | 0.149, 0.129, 0.156 | 4.1 | 0.534, 0.499, 0.597 | 0.0526, 0.0494, 0.0598 |
| `allgather` | 4; as tuned on | 1.02, 0.864, 0.982 | 0.231, 0.228, 0.229 | 4.3 | 1.09, 1.06, 1.11 | 0.0653, 0.0584, 0.0603 |
| `row_halo` | 4; as tuned on | 1.49, 1.53, 1.75 | 0.504, 0.489, 0.516 | 3.0 | 1.94, 1.62, 1.86 | 0.155, 0.11, 0.129 |
| `column_halo` | 4; as tuned on | 0.584, 0.504, 0.609 | 0.213, 0.177, 0.211 | 2.8 | 2.65, 2.64, 2.46 | 0.0189, 0.0191, 0.0157 |
| `split_rows` | 4; as tuned on | 2.21, 2.16, 2.51 | 0.304, 0.355, 0.282 | 7.3 | 2.32, 2.22, 2.4 | 0.003, 0.0055, 0.0058 |
| `pipeline` | 4; as tuned on | 2.75, 2.59, 2.95 | 0.414, 0.33, 0.392 | 7.0 | 1.02, 1.02, 1.18 | 0.0036, 0.0031, 0.0031 |
| `scatter` | 4; as tuned on | 3.58, 3.55, 3.87 | 0.0517, 0.0435, 0.0627 | 69.1 | 1.06, 1.05, 1.32 | 0.0002, 0.0001, 0.0003 |
| `allreduce` | 13; 450 rounds | 0.448, 0.411, 0.441 | 0.208, 0.197, 0.211 | 2.1 | 1.09, 0.997, 1.01 | 0.0689, 0.0598, 0.0842 |
| `allgather` | 7; 19,000 values, 120 rounds | 0.59, 0.568, 0.579 | 0.171, 0.146, 0.129 | 4.0 | 0.764, 0.644, 0.611 | 0.0328, 0.0303, 0.0248 |
| `row_halo` | 10; 5 fields of 707 x 450, 80 stages | 1.41, 1.24, 1.42 | 0.285, 0.231, 0.275 | 5.1 | 1.28, 1.08, 1.19 | 0.0735, 0.0651, 0.0745 |
| `column_halo` | 8; side 220, 90 sweeps | 0.68, 0.573, 0.649 | 0.222, 0.214, 0.225 | 2.9 | 3.2, 2.77, 2.92 | 0.0266, 0.021, 0.027 |
| `split_rows` | 6; 1117 x 290, 12 sweeps | 3.52, 2.61, 2.81 | 0.207, 0.19, 0.225 | 13.6 | 1.3, 1.21, 1.22 | 0.0034, 0.0028, 0.0031 |
| `pipeline` | 6; 420 rows of 610 | 1.68, 1.26, 1.06 | 0.34, 0.249, 0.323 | 3.9 | 0.646, 0.589, 0.625 | 0.0019, 0.0018, 0.0018 |
| `scatter` | 5; 900 buckets of 5 | 2.61, 2.38, 2.27 | 0.0388, 0.0358, 0.0315 | 66.5 | 0.699, 0.74, 0.644 | 0.0002, 0.0002, 0.0001 |

#### The rest

Operations a second, unless a unit is given. Workloads that stand for jobs now restore, and so lend; `--strict` is what 692ce8b's did.

| | 692ce8b | now | now, TCP | beside it |
| --- | --- | --- | --- | --- |
| Lone write, memory, µs | 18.7, 14.2, 13.7 | 22.8, 18.7, 18.7 | 97.3, 80.9, 62 | Valkey: 299, 223, 274 |
| Lone write, disk, µs | 532, 422, 414 | 487, 487, 446 | 598, 565, 565 | Valkey: 1,393, 1,196, 1,327 |
| Saturated writes, memory | 444,000, 470,000, 423,000 | 428,000, 427,000, 452,000 | 223,000, 240,000, 238,000 | Valkey: 143,264, 146,144, 138,864 |
| Saturated writes, disk | 111,000, 105,000, 117,000 | 91,800, 95,200, 110,000 | 93,200, 94,100, 101,000 | Valkey: 44,224, 53,456, 50,384 |
| `fetch-add`, memory | 93,600, 87,200, 99,600 | 79,300, 82,400, 95,400 | 38,400, 44,900, 50,300 | Valkey: 76,786, 65,809, 73,515 |
| `fetch-add`, disk | 41,000, 51,100, 62,300 | 39,600, 47,000, 54,200 | 29,200, 33,300, 37,100 | Valkey: 32,024, 33,328, 26,561 |
| `cached-read`, ns | 35.3, 34.3, 34.3 | 36.4, 36.4, 36.4 | | |
| `mapped-hit`, to native | | 1, 1.31, 1.02 | | |
| `zipf`, memory | 180,000, 205,000, 241,000 | 152,000, 182,000, 193,000 | 47,300, 56,700, 68,700 | |
| `fan-out-write`, memory, ms | 2.72, 2.46, 2.52 | 3.44, 2.92, 3.31 | | |
| `fan-out-read`, memory | | 108,000, 131,000, 189,000 | | |
| Barrier of 400, memory, ms | 3.51, 2.98, 2.79 | 4.39, 4.16, 3.77 | | |
| `idle`, MB | 24, 24.1, 24 | 24.7, 25.1, 24.5 | | |
| `read-fault`, no prefetch, µs | 62, 59.9, 47.6 | 63, 55.8, 60.9 | 108, 112, 110 | |
| Barrier of 16, µs | 36.4, 31, 36.4 | 42.5, 45.6, 44.5 | | |
| Sum of 16, µs | | 60.9, 46.6, 54.8 | 199, 170, 215 | MPI over TCP: 76.2, 69.1, 71.7; over shared memory: 3, 2.6, 2.9 |
| Barriers in those runs, µs | | 52.7, 41.5, 47.6 | 186, 158, 203 | |
| `stores`, disk | 1,280, 1,280, 1,100 | 2,990, 3,010, 2,860 | 2,600, 2,560, 2,390 | |
| Its writers passed twice | 2, 1, 3 | 6, 16, 17 | 10, 6, 3 | |
| `locks`, disk | 802, 768, 717 | 3,940, 3,610, 3,820 | 2,160, 1,870, 1,990 | |
| Tidewater, faults | 267,000, 306,000, 302,000 | 368,000, 365,000, 376,000 | 249,000, 201,000, 256,000 | `--strict`: 241,000, 231,000, 253,000 |
| Its demand faults | 39,200, 46,800, 45,400 | 41,200, 40,800, 42,100 | 25,700, 21,600, 26,600 | `--strict`: 30,000, 28,900, 31,500 |
| Its faults a CPU-second | 19,000, 21,000, 21,500 | 24,900, 25,200, 26,000 | 16,600, 14,600, 17,300 | `--strict`: 16,500, 17,000, 17,400 |
| Its p99.9, ms | 58.2, 48.8, 51.9 | 31.7, 32.2, 31.7 | 48.8, 56.1, 47.7 | `--strict`: 45.6, 48.8, 43.5 |
| Its longest wait, ms | 89, 69.4, 75.2 | 71.2, 53, 59.8 | 90.4, 103, 84 | `--strict`: 86.4, 118, 92.6 |
| Its overhead, MB | 54.4, 58.7, 56.6 | 52.8, 48.7, 48.5 | 40.5, 42.5, 38.4 | `--strict`: 52.8, 48.5, 52.9 |
| `stencil` | 195, 168, 171 | 375, 319, 318 | | |
| `red-black` | | 287, 246, 256 | | |
| `transpose` | 3.16, 2.95, 2.84 | 2.51, 2.35, 2.3 | | |
| `pointer-chase` | | 60,800, 55,300, 55,100 | | |
| `lock-updates` | | 68,600, 57,500, 55,800 | | |
| `sweep`, pages | 77,400, 75,800, 72,700 | 86,900, 81,900, 75,200 | | |
| `sweep`, MB | 120, 120, 120 | 120, 120, 122 | | |
| `failover`, s | | 1.36, 1.37, 1.38 | | |
| Heat, 1000, C, s | | 0.509, 0.511, 0.467 | 0.741, 0.704, 0.582 | MPI over TCP: 0.298, 0.294, 0.278 |
| Heat, 1000, Fortran, s | | 0.675, 0.609, 0.548 | 0.923, 0.896, 0.827 | |
| Heat, 5000, C, s | | 1.27, 1.14, 1.66 | 1.46, 1.22, 1.67 | MPI over TCP: 1.24, 1.15, 1.16 |
| Heat, 5000, Fortran, s | | 1.5, 1.31, 1.71 | 1.36, 1.2, 1.48 | |

Valkey's figures are from an earlier guest of the same kind, so it did not take turns with these. It ran in two of the set-ups of `bench/compare`, not all, so its best may be higher.

### The tables of the manual

These are 0.2.0's, unless a row says otherwise, and left the manual with 0.3.0.

#### The ocean, steps an hour

`fdsm-ocean --tiles 16 --fields 10 --steps 20` on 16 ranks under `fdsm run`, beside its twin on Open MPI 4.1. All give the serial digest. The figures are steps an
hour over steps 7 to 20, and then over all 20, which includes the steps in which fdsm learns the exchange. Rows marked * have six runs.
In one round the virtual machine was kept waiting for its host's cores, and that round holds the lowest rates of the blocking and the TCP checkpoints.

| | rings; MPI over shared memory | all 20 | TCP | all 20 |
| --- | --- | --- | --- | --- |
| **A checkpoint each step** * | 14,900 (7,220 to 16,000) | 14,000 | 12,800 (6,560 to 14,900) | 12,100 |
| With neighbour waits | 14,900 (14,500 to 16,400) | 13,900 | | |
| Overlapped, which can lose two steps * | 17,700 (14,100 to 18,000) | 17,200 | 13,600 (8,680 to 15,000) | 13,200 |
| Overlapped, with neighbour waits | 17,200 (16,700 to 17,800) | 17,100 | | |
| The twin, syncing three copies each step * | 21,800 (19,800 to 24,000) | 21,100 | 20,000 (18,600 to 23,600) | 19,700 |
| **No checkpoints** | 60,400 (56,300 to 62,600) | 44,900 | 38,800 (36,400 to 46,200) | 31,600 |
| With neighbour waits | 54,100 (53,100 to 72,700) | 45,100 | | |
| The twin, unprotected | 139,000 (111,000 to 161,000) | 136,000 | 93,800 (90,200 to 117,000) | 92,800 |
| **`--layout global`**, no checkpoints | 10,400 (10,300 to 11,300) | 9,130 | | |
| The same, a checkpoint each step | 6,230 (5,810 to 6,290) | 5,890 | | |
| `--serial` on one core | 22,400 (20,800 to 22,800) | 22,300 | | |

Like with like, fdsm makes 0.68 of the protected twin's rate over rings and 0.64 over TCP, and 0.43 and 0.41 of the unprotected one's.
On plain global arrays, 16 ranks take 2.15 times as long as one thread.

With a checkpoint each step, a host that is killed for good costs 2.19 s (2.05 to 2.24) over the next 20 steps, of which the longest takes 1.74 s (1.74 to 1.8).
By arithmetic, one such loss a minute leaves 96% of the rate, if the host is then back. While two ranks share a node, steps stay 11 to 15% longer.

#### Tiled arrays and collectives

16 ranks. The stencil is [tiled_heat.c](../../examples/tiled_heat.c), without checkpoints. The MPI program is in C.

| | rings | TCP | MPI over TCP | MPI over shared memory |
| --- | --- | --- | --- | --- |
| Stencil, 5000 x 5000, 80 steps, s | 1.27 (1.14 to 1.66) | 1.46 (1.22 to 1.67) | 1.16 (1.15 to 1.24) | |
| The same in Fortran | 1.5 (1.31 to 1.71) | 1.36 (1.2 to 1.48) | | |
| Stencil, 1000 x 1000, 2,000 steps, s | 0.509 (0.467 to 0.511) | 0.704 (0.582 to 0.741) | 0.294 (0.278 to 0.298) | |
| The same in Fortran | 0.609 (0.548 to 0.675) | 0.896 (0.827 to 0.923) | | |
| A sum of one double, p50, µs | 54.8 (46.6 to 60.9) | 199 (170 to 215) | 71.7 (69.1 to 76.2) | 2.9 (2.6 to 3) |
| A barrier in the same runs, p50, µs | 47.6 (41.5 to 52.7) | 186 (158 to 203) | | |

#### Programs written as for threads

Small programs with no hints and next to no computing, like the [patterns](../../docs/benchmarks.md#patterns) of `fdsm bench`. Four ranks over rings, in seconds.

| | rounds | fdsm | four threads | times as long |
| --- | --- | --- | --- | --- |
| A sum by hand, a page a rank | 1,000 | 0.149 (0.129 to 0.156) | 0.0526 (0.0494 to 0.0598) | 2.8 |
| All read a vector that all rewrite | 300 | 0.229 (0.228 to 0.231) | 0.0603 (0.0584 to 0.0653) | 3.8 |
| Bands of rows, with halos that straddle pages | 200 | 0.504 (0.489 to 0.516) | 0.129 (0.11 to 0.155) | 3.9 |
| Reading a column of a neighbour's tile | 100 | 0.211 (0.177 to 0.213) | 0.0189 (0.0157 to 0.0191) | 11 |
| Every rank updates its columns of every row | 20 | 0.304 (0.282 to 0.355) | 0.0055 (0.003 to 0.0058) | 55 |
| A wavefront, spinning on flags | 2,048 | 0.392 (0.33 to 0.414) | 0.0031 (0.0031 to 0.0036) | 130 |
| Single words stored all over an array | 1 | 0.0517 (0.0435 to 0.0627) | 0.0002 (0.0001 to 0.0003) | 260 |

Prefetching makes each of these faster. Its replays slow `stencil` and `red-black` by a fifth to two fifths, and one pattern is faster with none of it: `fdsm bench tiles -n 16` ran [twice as fast](../planned-order.md#where-it-stands) with `--tune prefetch=false`.

| `fdsm bench ...`, 16 ranks, rings | a second |
| --- | --- |
| `stencil`, sweeps | 319 (318 to 375) |
| `red-black`, sweeps | 256 (246 to 287) |
| `transpose`, matrices of 128 MB | 2.35 (2.3 to 2.51) |
| `pointer-chase`, links | 55,300 (55,100 to 60,800) |
| `lock-updates` | 57,500 (55,800 to 68,600) |

#### Calls, beside Valkey

Valkey 9.1 has two replicas. Rates are those of the better of two of its [set-ups](../../docs/benchmarks.md#beside-the-peers). It waits with `WAIT 2`, and on disk all three sync every write.
Its figures are from another run, on a machine of the same kind.

| | rings | TCP | Valkey |
| --- | --- | --- | --- |
| A saved 4 KB write, memory, p50, µs | 18.7 (18.7 to 22.8) | 80.9 (62 to 97.3) | 274 (223 to 299) |
| The same, disk | 487 (446 to 487) | 565 (565 to 598) | 1,330 (1,200 to 1,390) |
| Saturated writes a second, memory | 428,000 (427,000 to 452,000) | 238,000 (223,000 to 240,000) | 143,000 (139,000 to 146,000) |
| The same, disk | 95,200 (91,800 to 110,000) | 94,100 (93,200 to 101,000) | 50,400 (44,200 to 53,500) |
| `fdsm_fetch_add` a second, 150 writers, memory | 82,400 (79,300 to 95,400) | 44,900 (38,400 to 50,300) | 73,500 (65,800 to 76,800) |
| The same, disk | 47,000 (39,600 to 54,200) | 33,300 (29,200 to 37,100) | 32,000 (26,600 to 33,300) |

The 150 writers' Jain index is at least 0.99.

#### Faults and contention

| | rings | TCP |
| --- | --- | --- |
| A load from a mapped page, against private memory | 1.02 (1 to 1.31) | |
| A cached `fdsm_read` of 8 bytes, ns | 36.4 in each run | |
| A read fault, with `--tune prefetch=false`, p50, µs | 60.9 (55.8 to 63) | 110 (108 to 112) |
| Zipf calls a second, 64 nodes, memory | 182,000 (152,000 to 193,000) | 56,700 (47,300 to 68,700) |
| 150 writers of plain stores in a job, handoffs a second | 2,990 (2,860 to 3,010) | 2,560 (2,390 to 2,600) |
| 150 writers under one lock in a job, sections a second, on an earlier build of 0.3.0 with 32 cores | 392 (379 to 428) | |
| A write to a page that 350 nodes hold, memory, p50, ms | 3.31 (2.92 to 3.44) | |
| Pages a second as 350 nodes reread 2,000, memory | 131,000 (108,000 to 189,000) | |
| A barrier of 400, memory, p50, ms | 4.16 (3.77 to 4.39) | |

Writers of plain stores are passed twice 3 to 17 times in 12,000 to 15,000 turns. Their Jain index in stores made is 0.91 to 0.93, and 0.83 to 0.89 over TCP.

| `tidewater -n 64 --rank-size 16M` | rings | TCP | rings, `--strict` |
| --- | --- | --- | --- |
| Faults a second | 368,000 (365,000 to 376,000) | 249,000 (201,000 to 256,000) | 241,000 (231,000 to 253,000) |
| Of those, on demand | 41,200 (40,800 to 42,100) | 25,700 (21,600 to 26,600) | 30,000 (28,900 to 31,500) |
| Faults a CPU-second | 25,200 (24,900 to 26,000) | 16,600 (14,600 to 17,300) | 17,000 (16,500 to 17,400) |
| p99.9, ms | 31.7 (31.7 to 32.2) | 48.8 (47.7 to 56.1) | 45.6 (43.5 to 48.8) |
| Longest wait, ms | 59.8 (53 to 71.2) | 90.4 (84 to 103) | 92.6 (86.4 to 118) |

#### Failures and memory

| `fdsm bench ...` | rings |
| --- | --- |
| `failover -n 16 --rank-size 8M`: the longest wait, s | 1.37 (1.36 to 1.38) |
| `idle`: a node with a 64 GB block, MB | 24.7 (24.5 to 25.1) |
| `tidewater`, as above: a node beyond its pages and a tenth, MB | 48.7 (48.5 to 52.8) |
| `sweep`: the largest node under a limit of 67 MB for pages, MB | 120 (120 to 122) |

### Not measured again

These are from earlier builds, and have left the manual.

| | |
| --- | --- |
| etcd on disk | A write took 1,688 µs; saturated, 14,107 a second |
| Peers on another machine | ArgoDSM's read fault, 191 µs. Central-DSM: 40,000 Zipf calls and 8,720 handoffs a second, 6.6 ms to write a page that 350 hold, 7.6 ms for a barrier of 400 |
| Hops over ten million migrations, random and in turns | Mean 2.01 and 1.93; most 6 and 5 |
| `failover` with a lease of 400 ms, in a memory file system | Longest wait 0.48 s |
| An hour's soak on seven nodes | 55 million migrations through 709 faults. The node that never failed stayed under 34 MB, and the logs at about 10 MB a node |

### Many machines, at 692ce8b

Its charts, and their data, are in that commit's `docs/charts`.

100 machines with 4 cores each and four nodes a machine, at default settings. Single runs. The machines are joined by tunnels
that use those cores, and they share their hosts: one build's rate varied by a factor of two within an hour.

#### The ocean

| `fdsm-ocean --reference --steps 15`, 400 hosts | steps an hour | gain over 870cbbc | target |
| --- | --- | --- | --- |
| Barriers, two runs | 1,419 and 1,202 | 1.13 and 1.24 | 1,500: missed |
| Neighbour waits | 1,567 | | 3,000 and half the twin: missed |
| The TCP twin, unprotected | 7,996; over 70 steps 10,460 | | |

All gave the serial digest. Each of the 120 subcycles waits for the slowest of 400 saves. A run of 70 steps went through all the
failures below to the twin's digest, at 1,047 steps an hour with no spare hosts.

#### Tidewater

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

#### Failures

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
