# The whole audit at c10df409

All 46 scenarios, the six large ones included, injected 788 faults and recorded 9,122,125 operations. **No check of safety failed.
Three checks of timing did:** 456 waits were too long, two jobs moved late, and two jobs used up their restarts.
Repeats at a lower load added 472 faults and 8,030,616 operations. They had no violation of safety either, and 83 waits that were too long.

## The runs

They ran as root, so a killed host with a disk image lost its unsynced writes. They had 24 cores of a 32-core machine that other work overloaded.
The load is the whole machine's one-minute average, the audit included, read every 5 s. `OLD` is an install of the last release, 0ceac85.

```sh
A="taskset -c 8-31 audit/audit.py PREFIX/bin --seed 7"
$A --released OLD/bin --turns 2                                                        # 1
$A --only load-memory-crowd --only load-memory-packed --only load-memory-gateways      # 2, and again as 6
$A --only stencil-disk-racks --only race-memory-watched --only steps-disk-gateways     # 3
$A --released OLD/bin --keep --only stencil-disk-local --only tiles-disk-six-unlent \
   --only arrays-disk --only arrays-disk-unlent                                        # 4
$A --keep --only arrays-disk --only arrays-disk-unlent --fault reload --fault resize   # 5, beside 4
$A --released OLD/bin --only load-disk-local --only load-disk-varied --only race-disk \
   --only race-disk-local --only race-disk-tight --only race-disk-unlent \
   --only race-disk-varied --only rumour-disk-local --only job-disk-unlent             # 7
```

| run | scenarios | load: median (range) | faults | operations | status | violations, all of timing |
| --- | --- | --- | ---: | ---: | ---: | --- |
| 1 | The forty | 373 (109 to 441) | 684 | 5,014,669 | 3 | 128 waits, 2 moves, 5 from two jobs that ended early |
| 2 | Three large loads | 487 (450 to 541) | 74 | 2,594,555 | 3 | 328 waits |
| 3 | Three large jobs | 394 (286 to 444) | 30 | 1,512,901 | 0 | None |
| 4 | Repeat of the two that ended early, and two with few faults | 119 (58 to 257) | 92 | 228,238 | 0 | None |
| 5 | Loads and resizes of arrays | The same | 36 | 97,766 | 0 | None |
| 6 | Repeat of run 2 | 179 (44 to 230) | 94 | 3,753,406 | 3 | 83 waits |
| 7 | Repeat of the other nine that were late in run 1 | 143 (108 to 192) | 250 | 3,951,206 | 0 | None |

Every scenario reached its report. In run 1 the two on arrays had only three and four faults, and never reached `fdsm load`; in run 4 they had 17 and 16.
`stencil-disk-racks` and `steps-disk-gateways` had only five faults each, and the former made only six steps, so their evidence is thin.

## Broken

No promise of safety, among those that the audit checks.

## Late

**A request completes in bounded time, also an outsider's beside a job.** Of 6,691,977 judged waits in runs 1 to 3, 456 were too long.
433 of those met no fault, where 1 s is allowed. The manual's bound needs spare processor time, and `busy-hosts-recover-late` is a known issue.
The waits shrank with the load, but no run had an idle machine, so another cause is not ruled out.

| scenarios | late at first | longest | late in the repeat | longest |
| --- | ---: | ---: | ---: | ---: |
| `load-disk-local`, `load-disk-varied` | 37 | 2.00 s | 0 | |
| Five of `race` on disks, and `rumour-disk-local`: outsiders' loads | 91 | 5.91 s | 0 | |
| `load-memory-crowd` | 193 | 2.02 s | 65 | 1.43 s |
| `load-memory-packed` | 5 | 1.19 s | 0 | |
| `load-memory-gateways` | 130 | 7.18 s | 18 | 1.20 s |

**A job restarts only for a fault, and never for load alone.** Two of 657 restarts failed this check, in `job-disk-unlent` and `arrays-disk-unlent`.
Their logs show planned moves onto a host that had returned. They came 2.6 and 3.7 s after the cluster was healthy, where the checker allows 2 s.
That is among the known issues. Neither repeat had one.

**A job goes on after a loss, and ends with success.** In run 1, at a load near 400, two jobs ended "after 10 restarts in a row that reached no new checkpoint".
That is the documented limit, and each restart followed an injected fault or a host's return. Their nodes stopped with them, so the checks of healing and of one dump failed too.

| scenario | run 1 | run 4, with the same seed |
| --- | --- | --- |
| `stencil-disk-local` | Status 137 after 16 faults. Its last step took about 6 s, and faults came about every 5 s, so it stayed at step 13. `stencil-disk` and `stencil-disk-unlent` passed that step, as slowly | 32 faults, 818 steps, success |
| `tiles-disk-six-unlent` | Status 1 after 17 faults. It stayed at step 22 for a minute, through ten restarts and four moves. Two hosts that came back after its end waited for the others | 27 faults, 1,142 steps, success |

## Held

This covers what [the audit's checks](../../audit/README.md) see, which for many promises is a part. The counts are of runs 1 to 3, and overlap.

| area | promises | operations checked |
| --- | --- | --- |
| Saving | A write survives two hosts and their disks, a power cut, and a full or corrupt disk. An acknowledgement saves stores. Adding, retiring and forgetting hosts loses nothing. The last release's data opens whole | 139,096 writes, 81,376 stores, 7,791 after an upgrade |
| Consistency | Pages are linearizable and never stale. Atomics apply once, and refused writes never | 2,909,075; 173,705 atomics |
| Fencing | A fenced process has nothing more accepted. Nobody is fenced by its own pause or a failure elsewhere. A family stays on one node | 45,363 |
| Locks and collectives | Locks are exclusive and fair, and report a dead holder. Barriers, reductions and broadcasts are right. A call can be repeated after a timeout or an interrupt | 35,751 of locks, 30,991 of barriers |
| Lending | Only ranks see unsaved stores. An acknowledgement covers what its rank stored or loaded. A loss ends the attempt, and every page still serves. `--no-lending` saves first | 2,413,431 reads by call, 1,418,507 outsiders' loads; 2,559 unsaved stores were seen lost, as is allowed |
| Checkpoints | A restore gives exactly a checkpoint, blocking or overlapped. A job has the bits of a run without failures. Ranks agree on due steps, and `--max-lost` holds | 5,751 of restores, 45 of lost work |
| Private state | Protected variables come back, and a kept file has each step once | 498; 752 |
| Mapping and arrays | File calls work in the block, remapping is refused, and a child cannot use its parent's handle. Strips, tiles, halos, new cuts and gets have the right cells | 23,302 of strips, 16,097 of tiles, 52,509 gets |
| Jobs | A failed rank gives the job its status. A stopped job goes on only when asked. Outsiders cannot write. A clean stop or a drain loses no step. `fdsm join` reports a loss | 341,613 outsiders' attempts, 109 of stops and drains |
| Archives and dumps | A copy or a dump is one checkpoint. Blank hosts and `--from` start from the right copy | 251; 281 |
| `fdsm load` | It is whole, or leaves the block as it was or closed | None in runs 1 to 3; 132 in runs 4 and 5 |

## Unchecked

The audit has no check for these, which are most of the manual's promises.

| area | promises |
| --- | --- |
| Scale | 400 hosts, 64 GB and the fault rate; 150 writers of a page; short chains; runs of days; limits and sizing |
| Failures | Three lost keepers and salvage, clocks that drift or freeze, small packets, and the exact waits for broken links and silent hosts |
| Library | Timeouts' lengths, exit and `exec` without a detach, POSIX and OpenMP locks, locks across a restore, mismatched collectives, raw system calls and threads, tuning and fallbacks |
| Checkpoints | Their pacing, cost and refusals; changed names and sizes of variables; flushes of streams, NetCDF and HDF5; moved or replaced kept files |
| Launching | Signals, input, labels, a job's identity, `--fresh`, stragglers, systemd, and all of Slurm |
| Data | Archives' retention, damage and sharing; file formats and refusals of dumps and loads; outdated views of tiles |
| Operating | Formatting, placement, configuration, scrubbing, and the reports of `status`, `job` and `doctor` |
| The rest | All of security, the C++, Fortran and Python bindings, building and packaging, and upgrades from before the last release |
