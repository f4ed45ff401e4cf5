# Keeping the disks busy: early saves and a wider window

Status: current.

It replaces the prototype in [owners-extents.md](owners-extents.md), and the even shares of [parcels.md](parcels.md).

## The problem

With a checkpoint each step, the ocean on 16 ranks made 0.63 of the protected twin's rate, and 0.84 overlapped.

| a step saves 49,700 pages three times | bound |
| --- | --- |
| Bytes: 410 MB, or 2,750 for each copy. The twin writes 545 MB | 124 ms on a disk of 3.3 GB/s; 178 ms at the 2.3 GB/s of another day |
| Processor time, at the probe's 8 µs a page | 25 ms a core |
| Flushes: 170 to 190 | Almost nothing. Sixteen threads wrote 400 MB in 134 ms with a flush for each 2 MB, and in 127 ms with one each |

So the guess that the flushes were to blame was wrong. A trace of the disk's requests showed that it was short of work. MB written in each 10 ms of one step, on a busy machine:

```text
        compute, exchange | checkpoint
before  0 0 0 2 0 0 0 0   | 9 26 24 16 22 22 19 17 14 14 17 19 18 21 21 12 19 18 23 22 20 25 9
wide    0 1 1 0 0 0 0 0 0 | 13 17 23 27 37 27 35 35 35 36 34 24 32 28 13 5
```

It stood idle for the step itself. Then only 1 to 6 MB were in flight, since each owner's window of 1.75 MB waited for its slowest keeper. With eight times the window, it is full once the nodes have packed their pages.

## The design

- **Early saves.** A node looks at the first and last page of each extent that it has reopened. Once both have changed and then rested, it shuts the extent and saves it. A later store faults as usual, so no answer rests on the guess.
  An extent is first on trial for one interval, which costs only the looks. A page that spoils a guess is left to the cut for up to 64 checkpoints.
- **Packing ahead.** While overlapped ranks wait for the last commit, their node packs the next checkpoint.
- **The window** for debts grows to four times its width on one machine, while saves end within a twentieth of a lease. A fixed width would put a slow disk's queue in front of every reset.

## Options

ms a step, in three rounds in turns on an idle machine: the median of steps 15 to 36. The twin, unbound, took 260, 284 and 272. Every digest agreed.

| blocking | ms | choice |
| --- | --- | --- |
| Before | 261, 263, 313 | |
| Four times the window | 259, 249, 272 | Taken. On a busy machine the call took 240 ms, 214 with twice the window, and 207 with eight times |
| **and early saves** | 211, 222, 211 | Taken. They saved 0.002% more pages |
| and rounds of 16 MB, no ring for bulk, and 64 pages a turn | 214, 197, 217 | No: 1% fewer bytes and a tenth fewer flushes, but no sure gain |
| and eight times the window | 207, 225, 218 | No |
| or no even shares | 205, 198, 211 | Taken: `keeper_shares` is deleted |

| other options | verdict |
| --- | --- |
| Save at a learnt beat (62148f8) | A node whose ranks meet without it sees no beats, and the first beat comes only after all the writes |
| Send the pages that are packed ahead | The last commit waited behind them, so steps took 100 and 350 ms by turns: a mean of 236 to 242 ms, against 192 to 227 |
| `PageWatcher` | It stays. It is the one way by which the exchange's learner hears of an invalidation |

## Where it stands

**Both floors are missed, and the gain does not survive ranks that pass their own strips.** Steps an hour over 40 steps of `bench/compare`, in turns on an idle machine:

| | blocking | overlapped |
| --- | --- | --- |
| 1822173 | 12,934, 12,481, 12,662 | 18,735, 15,780, 17,003 |
| 53438c6, which has early saves and direct strips, with a window of an eighth of a lease | 12,208, 12,738, 13,727 | 13,960, 14,369, 15,518 |
| The same with `--tune direct=false` | Not run | 15,741, 15,445, 16,207 |
| The protected twin | 20,207, 19,845, 18,434 | |

Before direct strips, on a busy machine, 9b97c40 took 226 and 234 ms a blocking step against 1822173's 358 and 297. Overlapped it took 260 and 203 against 313 and 208, so packing ahead has shown no sure gain.
The cause of the loss is not established. In two of four traced steps the exchange outlasted the early saves, and the disk stood idle for 20 to 50 ms before the cut.

A saved page still takes about 5 µs of the three disk threads. The nodes' main threads take at most 14 µs, with their part in the exchange, on a busy machine. The probe needs 8 in all.

## Background saves

Six hosts in network namespaces, each on 1 Gbit/s, with an overlapped checkpoint every 25 steps of about 120 ms. One run each.

| bulk that may be unread, in an exchange; in a lull | the next step, ms | the next checkpoint's call, ms |
| --- | --- | --- |
| 128 KB; 2 MB | 735, 873 | 41 |
| None; 2 MB, on a busier machine with steps of 210 ms | 314 | 96 |
| **None; 256 KB** | 246 | 324 |
| None; 64 KB | 152 | 303 |

So `bulk_window` stays. The wait ends after eight leases, since a job may have no lulls. With a checkpoint each step it left the links idle, and took 640 ms a step against 570, so frequent checkpoints do not wait.
Nor do those of `fdsm_step`, which would take the wait for their cost. **Both still slow the exchange.**

## Memory

Unpaid extents and lent pages could each reach the dirty limit. Now a page that finds no room for its debt is saved before it leaves. With 240 MB of noise a rank, all read by a neighbour, a node's peak went from between 365 and 391 MB to between 361 and 373.
The manual's sum is about 360. With the wider window and no reader it was 355 to 365 MB, so the window now widens only while debts and snapshots take under half of their limit. The two cases then took 344 to 367 and 338 to 347 MB, so **the first is still up to 2% over**. The ocean with 1.6 GB a rank took 318 to 365 MB.

## Fewer bytes

Bytes for a page of the ocean's sea, computed from its fields at step 20. None was built: each needs a new stored form, and the larger gains need a coder that is several times slower.

| a residue's length | from the two words before | and from the column before, where that is better |
| --- | --- | --- |
| In bytes | **2,831** | 2,713 |
| In half bytes | 2,748 | 2,618 |
| In bits, for eight words together | 2,750 | 2,653 |
| In bits, at its entropy | 2,549 | 2,449 |
