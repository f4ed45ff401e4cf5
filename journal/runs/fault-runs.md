# Runs of the fault test and the audit

Each holds for the commit that it names.

## The fault test

`fdsm-faults run ocean`, with lending, on one 32-core machine that other work overloaded. Each run has 50 random faults, and a power
cut of every host while a checkpoint is half saved, which loses unsynced writes. All gave the serial digest.

| commit | checkpoints | exchange | restarts |
| --- | --- | --- | --- |
| 8883c28 | Blocking | Barriers | 51. The first power cut came too late, so it had a second |
| 8883c28 | Overlapped | Neighbour waits | 35 |
| 3573047 | Blocking | Neighbour waits | 44 |
| 3573047 | Overlapped | Barriers | 36 |
| 3573047 | Overlapped | Global arrays | 40 |
| 4980590 | Blocking | Global arrays | 45 |
| 36db7b8 | Blocking | Barriers | 41 |
| 36db7b8 | Overlapped | Neighbour waits | 40 |

At 1c6c6eb the longest waits were 1.35 s in `thaw`, 0.28 s in `wrong-mtu` and 0.88 s in `bridge --nodes 80`; for a lock 3.86, 0.52 and 3.36 s. In a busier run of `thaw`, such a wait for a lock was the sleeper's own: a call
from the end of one window that spanned the next freeze. The scenario now waits a lease between the two.

[soak.md](soak.md#with-lending) has the soaks.

## The audit

[The latest run](audit.md) and [that at 19b145a](audit-at-19b145a.md) have their own reports. Since lending became the default, a whole run of 150 s at a load of 140 had no fault of safety. It had seven atomics that waited
over 1 s, up to 1.4 s in the three that were printed, with no fault, at the page that all nodes of `load-disk-varied` write. It also had [one mistake of the checker's](../auditing-lending.md#wrong-guesses).
A whole run at 73cbc6e (782 faults), and 229 more faults on `rumour` alone with default settings, had no violation.

The first whole run with `steps` was at c6502c8, on 12 cores at a load of 190. It failed these rows:

| rows | violations | cause |
| --- | --- | --- |
| Restore, dump, an outsider's strip, `--max-lost`; all in `steps-memory` | 25, 6, 32, 4 | The rig's mistake. After a clean stop that job goes on from its archive, on a cluster that numbers attempts anew, so the checker took two for one |
| A job restarts only for a fault | 2 | Both were moves: off a host whose rank lacked a processor 94% of the time, and back onto one that had returned |
| The job ends with success | 2 | `job-disk` was too starved to reach a checkpoint in ten restarts |
| Waits | 45 | The three that were printed are atomics of 1.0 to 1.1 s with no fault. The rest were not read |

At 9215bc2 `steps-disk-gateways` failed the rows of clean stops and of the job's end, with a status of -9. That was the audit's mistake. It killed a launcher for one node,
and went on taking it for that of the host's other two. In that scenario a fault of a client now strikes only the victim's own ranks, and an outsider may end on the two nodes whose launcher was killed with the victim's.

`--sabotage keep` went unseen at first, since the logs' lines stayed in their buffers until a checkpoint. Ranks now flush some themselves.

An earlier table held for **8a65a51**, with 692ce8b as the release: 559 faults and 6.4 million records. The same three
runs had no violation of safety at c80e374 and 8b6d876 either, where all 14 kinds of sabotage failed their rows. Waits of over 1 s at the page that 72 nodes
write come and go: six, none and five, with no change aimed at them. The late fence at 8a65a51 followed a `starve-and-cut` of its own node, and
two other nodes were killed twice meanwhile. Why it was late was not traced; d0a1cf4 had one like it.

On seven real machines of 2 cores, at 8b6d876, `race`, `rewind`, `tiles` and `load` ran side by side with disk durability. Their 621,003 records
showed no violation of safety, at an assumed skew of 50 ms. Waits were not judged. There were killed ranks, a pause, a partition, and a power loss on one machine,
on two and on all. Two disks were wiped after each of the last two. Lost pages were refused with the reason, and all three jobs resumed and finished.
Survivors regained 36,662 pages, 3,935 versions were written off, and 15 writers were seated.

The older workloads rewrite most of their pages at each step and read them all after a restore, in shards too small for a seat. So they
regained few pages, seated nobody, and almost never lost a checkpoint that was half saved. `rewind` was added for that. Six bugs of
`tests/protocol/mutants/bugs/restarts.toml` were planted in real nodes, and each failed its Restore row within a minute: `old-enough-is-regained`,
`undone-step-is-regained`, `any-snapshot-is-regained`, `regained-twice`, `regained-over-its-readers` and `written-off-bytes-kept`. The third
passed until rank 0 itself killed a node as a checkpoint started (`kill-in-checkpoint`).

Earlier, on seven machines of 4 cores, at 65278ec, `race`, `tiles` and `load` ran side by side with disk durability. Their 520,479 records showed
no violation of safety, at an assumed skew of 50 ms. Waits were not judged. There were a pause, three partitions (one of them one-way), a power
loss on one machine, and two on all. After the first of those, two disks were wiped. Lost pages were refused with the reason, `--accept-loss` gave every
acknowledged write, and `dump --restore` the checkpoint. Both jobs resumed and finished.

| found, at | what | outcome |
| --- | --- | --- |
| 5d70343 | When an attempt was lost before its restore, the launcher rewound the block itself and settled the job. Outsiders read older values, acknowledged writes were undone with no restore asked for, and outsiders got the job's locks | Fixed in af4b457. One whole run met it only once, so `kill-in-restart` and `fail-by-restarts` now aim at it |
| 5d70343 | At a load of 103, a node stood still for 2.2 s while two others were away, got no grace, and three of its programs were fenced | Cause unknown: the next power cut took its log, which the audit now keeps. Not seen again in six later whole runs |
| 65278ec | Outsiders got the job's lock after a job had used up its restarts | The checker's mistake. No job ran, and the loss had been accepted. It took the old job's last restore for the new one's first |
| a5598c4 | With one launcher, an outsider took the live job for abandoned once the launcher's node was killed, or paused with it. 728 of its writes were accepted, and the job's next restore undid them. 692ce8b does the same | Fixed in c80e374. No scenario had had both one launcher and outsiders that attach often; `rewind-disk-local` does |
| a9eeda3 | Nine waits of over 1 s at a page that 72 nodes write, at a load of 147 | A known limit. None in a minute of `load-memory-packed` on 16 cores of its own |

## Earlier runs of the fault test

One 32-core machine that had other work, with the nodes' folders in memory, at commits 4e8cedd and 5e9fe19. Where there
are two figures, they are for disk, then memory durability. None of these runs found a violation.

| `fdsm-faults run` | faults | result |
| --- | --- | --- |
| `storm --seconds 90` | 34, 32 | 632,000 and 799,000 operations checked |
| `ocean`, seeds 1 and 2 | 50, 50 | The serial digest, after 49 and 35 restarts |
| `pairs` | 30, 30 | Every write read back |
| `bounded-wait --nodes 16 --durability memory --seed 3`, on 16 cores | 10 | Longest wait 1.59 s; 1.93 s for a lock, with its time in line |
| `overload --seconds 30`, on four cores | none | Nobody fenced. Longest wait 0.27 s; 4.3 s in line for a lock |

## The audit before lending

`fdsm-recorder audit` was then `fdsm-record`. At commit 93d0819, with a build of 870cbbc as the release, on one machine of 32 cores that other tests shared (load 84 to 153).
The table sums four runs:

```sh
audit/audit.py build/bin --released OLD/build/bin --seed 1
audit/audit.py build/bin --released OLD/build/bin --seed 2 --only stencil-disk-racks
audit/audit.py build/bin --seed 2 --only load-memory-crowd --only load-memory-packed
audit/audit.py build/bin --seed 2 --only load-memory-crowd --fault cut --fault deafen --seconds 70
```

| promise | operations recorded | faults injected | violations |
| --- | ---: | ---: | ---: |
| Saved: a write survives two hosts and their disks | 142,367 | 175 | 0 |
| Stores are saved by the next sync, unlock, write or atomic | 123,525 | 189 | 0 |
| A power cut of every host loses no saved write | 7,776 | 3 | 0 |
| A full or corrupt disk gives no wrong bytes | 10,368 | 4 | 0 |
| Adding and retiring hosts loses nothing | 10,368 | 4 | 0 |
| What the last release stored opens whole | 5,244 | 5 | 0 |
| Linearizable, in whole pages | 3,609,995 | 189 | 0 |
| Never stale on a paused or cut-off node | 35,832 | 103 | 0 |
| A refused write never takes effect | 397 | 189 | 0 |
| Atomics apply exactly once | 281,159 | 189 | 0 |
| Fenced: nothing more is accepted | 74,250 | 189 | 0 |
| Locks are never shared | 37,226 | 189 | 0 |
| The holder after a dead one is told | 192 | 189 | 0 |
| A barrier waits for all ranks | 34,693 | 159 | 0 |
| Restore gives the last checkpoint | 1,780 | 159 | 0 |
| A job has the bits of a run without failures | 10,133 | 55 | 0 |
| A stencil loads what a serial run would: barriers, flags, locks, threads | 12,912 | 104 | 0 |
| A dump of a running job is exactly a checkpoint | 80 | 104 | 0 |
| A rank never gets an error | 66,292 | 159 | 0 |
| Outsiders cannot write during a job | 57,463 | 55 | 0 |
| A forked child cannot use its parent's handle | 2,853 | 189 | 0 |
| Calls that would remap or empty the block are refused, or do nothing | 8,150 | 189 | 0 |
| No client crashes | 1,538 | 189 | 0 |
| Timing: a failure elsewhere costs at most 2 s, or 4 s for a lock | 3,851,812 | 189 | 7 |
| Timing: locks are served in turn | 5,012 | 0 | 0 |
| Timing: no process is fenced by load, its own pause or a failure elsewhere | 2,472 | 189 | 0 |
| Timing: the cluster heals, and the job ends with success | 360 | 348 | 0 |

The seven timing violations are atomics on a page that 72 nodes write, with no fault in force: five by call and two by the
processor. They waited 1.07 to 1.50 s, where 1 s is allowed. Each found 44 to 101 writes waiting, and 132 to 372 later ones finished
first. Six came from the fourth command. Such waits are older than the
[queue's present order](../contention.md#two-rounds-for-one-store): run side by side twice at a load near 90, that command had 0 and 2 of them
at this commit, and 1 and 3 at 5a6336a.

The same four runs at d0a1cf4, which differs only in cold resets, had six such waits and one other timing violation. A process lost
its lock while its own node was starved and cut off, and was ended 2.24 s after the cluster was healthy again, where 2 s are allowed.
Its write waited until then.

On seven real machines of 2 cores with disk durability, 280,219 records at 93d0819 showed no violation of safety. Waits were not
judged. Under load came a pause, two partitions (one of them one-way), a power loss on one machine and its restart, and a power loss
on all at once. After the restart, a sweep from every machine agreed with all 78,295 acknowledged writes and atomics by call.

Bugs planted in a copy of the source were caught, each in a run of a minute:

| bug | scenario | a row that failed |
| --- | --- | --- |
| A copy outlasts a reset whatever its version | `load-memory` | Linearizable |
| A crowded shard's recall waits for nobody | `load-memory-crowd --fault cut --fault deafen` | Never stale. In a run of mixed faults, only timing rows |
| A copy that comes by courier loses its bytes | `load-memory-crowd` | Linearizable |
| A save that may ask a fourth keeper asks only one | `stencil-memory --fault kill --fault wipe` | Restore |
| A bit changes in a ring of shared memory | `stencil-disk-local` | A stencil loads |

## The audit of 0.2.0

For commit 8a65a51, every scenario, 559 faults: no safety violation.
The five long waits are stores and a write on a page that 72 nodes write, with no fault in force. They took 1.05 to 1.71 s,
where 1 s is allowed. It is a [known limit](../../docs/guarantees.md#known-limits). The two fenced processes had unsaved stores on a node that was starved and
cut off, so the fence was due. But it came 2.24 and 2.26 s after the cluster was healthy again, where 2 s are allowed.

In those runs, survivors regained 340,654 pages, restores wrote off 27,568 versions, 59 writers were seated, and 20 attempts went back
past a checkpoint that had been started.
