# Extents at owners

Status: current, but for early saves: see [early-saves.md](early-saves.md).

It replaces the owner's path in [parcels.md](parcels.md), and the limit of 200 beats on snapshots in [first-steps.md](first-steps.md).

## The problem

A checkpoint copied each dirty page, gave it a map entry as a dirty page, two as a debt and one as a snapshot, and packed it in two ways. On a Xeon guest a saved page cost 38 µs, and a probe of a better path 8.
On the EPYC guest of the figures below it cost 20. Survivors also dropped their snapshots 200 beats after a checkpoint, so with rare checkpoints every rank reloaded its fields.

## The design

- The sweep fingerprints and packs a run straight from the block, into room that stays in the cache. The extent then gets one allocation of its exact size, which its debt, its parcels and the snapshot share.
- A run is one debt, paid whole. Nothing maps a page to it: a firm read saves its one page again under the same name, as it does for another node's debt.
- A page with receipts, or with an earlier debt to replace, keeps a debt of its own. All saves are extents on the wire.
- One checkpoint's extents do not count against the dirty limit. At 160 MB a rank they and the reopened pages together would pass it.
- Snapshots are counted in packed bytes, and share the dirty limit's 256 MB with the debts.
- Owners make no checksum. A keeper hashes each page with its log's salt anyway.

## Options

| option | figure | choice |
| --- | --- | --- |
| LZ4 and residues for every page | 2,443 bytes at 1.2 GB/s (Xeon) | |
| Residues in AVX-512, same bytes | 2,467 bytes at 4.1 GB/s | Taken. LZ4 is tried on one page in 16 while it gains nothing |
| Deltas from the last version | 8 to 16% fewer bytes | No: each keeper would need the base |
| Erasure coding, 3+2 | 44% fewer bytes on disks | No: no host would hold the version |
| Copy-on-write in place of packing at the cut | 2.3 to 7.8 µs later, against 1.5 at once | No |
| `MADV_POPULATE_WRITE` in the rank after reopening | 0.58 to 0.85 µs a page, against 0.83 for the fault | No. So each reopened page still takes a minor fault |
| A pool of extents | Not tried: an extent is one allocation for up to 64 pages | |

## What it gained

The ocean, 8 ranks and 10 fields, on 8 cores of a busy machine with one shared disk. Single runs, in turns; every digest agreed.
µs a saved page by `perf`, with no polling, less a run without checkpoints:

| | before | with owners' extents alone |
| --- | --- | --- |
| The copy of each page | 1.2 | 0 |
| Fingerprint, which now takes the cache misses | 0.4 | 0.8 |
| Residues | 0.8 | 0.5 |
| LZ4 | 1.0 | 0.2 |
| Allocator | 2.4 | 1.2 |
| **All of the nodes' main threads** | **14.0** | **10.5** |
| Disk threads | 5.7 | 5.5 |

With the keepers' extents and the new exchange as well (8527830), the same subtraction gave 4.6 and 5.1, or 9.7 beside the probe's 8. That is probably too low, since it also put the ranks' 0.6 at nothing.

| ms a step | before | with owners' extents alone | b403cfe | 8527830 |
| --- | --- | --- | --- | --- |
| `fdsm_checkpoint` | 158 | 143 | 175 | 164 |
| `fdsm_checkpoint_start` | 144 | 116 | 148 | 113 |

A checkpoint that blocks waits for the disk. At 16 ranks it writes 410 MB, which take 128 ms, and the protected twin's whole step takes 174. **So 1.25 times the twin is missed**, and no saving of processor time reaches it.

| a node's own memory at its peak, MB, with rare overlapped checkpoints | b403cfe | now |
| --- | --- | --- |
| 160 MB a rank | 349 | 201 |
| 1.6 GB a rank | 558 | 417; 466 before snapshots left room for the heap's gaps |

## Background saves still slow the exchange

Six hosts in network namespaces, each on 1 Gbit/s, with one overlapped checkpoint in 13 steps. An ordinary step takes about 135 ms, and a checkpoint that blocks about 800. One run each.

| bulk that may be unread, in an exchange; in a lull | pages a parcel | longest step, ms | added in all, ms |
| --- | --- | --- | --- |
| **128 KB; 2 MB** | 16 | 786 | 650 |
| One parcel; 2 MB | 16 | 664 | 690 |
| One parcel; 256 KB | 8 | 334 | 610 |
| The same | 4 | 286 | 510 |
| The same | 2 | 259 | 440 |

The guess was that a narrow window would hide the saves. It mostly spreads them: each message waits for half a parcel, for as long as the bytes take, whatever the window.
Parcels of two pages cost eight times the messages, and one of them a round trip would put the commit off for long between distant hosts. So nothing was changed.
A connection of its own for bulk, which a fair queue would keep apart, was not tried.

## Early saves, as a prototype

It sweeps the dirty pages that no reader pulls at the step's 20th beat, and leaves them shut until the thaw. A page that is written again is left to the cut from then on. Three rounds in turns, 8 ranks, on a machine that grew quieter:

| ms | step | of which the checkpoint's call |
| --- | --- | --- |
| Without | 299, 209, 183 | 107, 108, 110 |
| With early saves | 305, 150, 152 | 28, 26, 31 |
| The protected twin | 824, 156, and no third | 91, 90 |

So they still pay, by about a fifth, and save only 0.04% more pages. In the quietest round the exchange lost 44 of the 79 ms that the call gained.
The prototype is 62148f8. They are not in the product: the beat was chosen by hand, nothing tells the node that the step will end with a checkpoint, and the simulator has not run them.

## A wrong guess about the simulator

The simulated job got private pages, and still made no extent in 600 seeds. It wrote them before an atomic, which saves all stores. Planted bugs that no seed caught showed it. Now half of the job's seeds make extents.

## Not built

One state for a page and one window for all saves. Syncs, the dirty limit and jobs that do not lend still take each page through its steps.
