# An archive of checkpoints

Status: current.

In a trial under Slurm, NaNs replaced the only checkpoint, and cleaned disks lost the run. Archiving by hand took a second job step, a trap and `scancel`. Through one node, 64 GB would take about 7 minutes.

## Decisions

Only the chosen side of these was built.

| question | chosen | not chosen |
| --- | --- | --- |
| What is copied | A pinned checkpoint, from its keepers, as a dump reads it | Owners' snapshots last only until the next commit, which may come each step. Keepers' logs have each page three times, and need a node to read |
| The files | One a node, with only the pages that are not zeros, and an index | One sparse image, which hosts would write at once, and which `tar` and `rsync` fill in |
| The checksum | CRC-32, which Python has. It is 3% of a copy's processor time | XXH3, which would need a package |
| Who loads | An attempt whose ranks run a loader. It has the ranks' bulk saves, fencing and restarts | `fdsm load` lets only one lock's holder write, page by page |
| A hung file system | Threads that nobody waits for | A process a host. Slurm and systemd would wait for that too. A call that no signal ends, as FUSE has, keeps some process of the job in any design (`hung-archive-holds-exit`) |
| One writer | A folder that the next writer takes away, and a beat to tell whether it should | File locks may not cross hosts. A lease alone lets a paused writer publish |
| Which copies count for `--keep` | Those that have just been read back whole. That is `--keep` reads of the block for each copy, on one host, so a run's end gives it 30 s and the next run finishes it | Sizes alone counted a rotted copy, and the last good one went. Checking only the new copy leaves one good copy where five were asked for. A check that is remembered misses what rots after it |
| A cluster that has lost a shard | Notes in the archive, and a new formatting | Each host deciding alone: once the first stops its nodes, the others no longer see the loss |

## Figures

`bench/archive`: 4 GiB, 16 ranks on 16 cores, with the cluster and the archive on one disk. Seconds, in three runs.

| | a smooth field | noise |
| --- | --- | --- |
| `cp` | 1.6, 1.5, 1.6 | 1.7, 1.5, 1.6 |
| `cp` and a sync | 3.1, 3.0, 3.2 | 3.1, 3.1, 3.1 |
| A copy | 3.3, 3.5, 4.5 | 9.6, 5.5, 11.8 |
| A load | 6.4, 7.0, 6.7 | 7.2, 13.0, 12.6 |

The target is twice `cp`. Against the synced one, only the copy of a smooth field meets it. That disk reads or writes 4 GiB in 1.55 s, and a load of noise reads once and writes three times,
so its roofline is 6.2 s, which is the target itself. On real hosts each keeper has its own disk.

A copy reads page by page, at about 16 µs of processor time each when 16 nodes share 8 cores, spread over allocation, copying and wake-ups. Reading whole extents from keepers is the next step. Why a copy of noise takes longer on the idle machine is not known.
It follows 12 GiB of writes at once. On another, with 8 ranks, 2 GiB of noise took 1.9 s beside 2.5 s for `cp` and a sync.

Loading 2 GiB of noise with 8 ranks, twice each:

| | seconds |
| --- | --- |
| Read all, then one checkpoint. The reading takes 1.1 s | 5.8, 5.8 |
| A `fdsm_sync` on another thread after each of 16 rounds: chosen | 4.0, 5.0 |
| A `fdsm_checkpoint_start` after each | 3.9, 4.3 |
| The same after the first and fourth | 5.1, 4.5 |

Checkpoints on the way are a little faster. But a restore would no longer lead back to an empty block after a damaged copy, and a loader that always dies would restart for ever.

A copy of the ocean of 16 tiles takes 0.3 to 0.4 s. With one every 2 s it made 43,800 steps an hour, against 50,300 with no archive, so a copy costs 0.26 s, or 0.007% at the default interval.
With an archive and no copy due it made 49,200, where single runs of either kind lie between 44,000 and 56,100.

100 hosts on 8 cores copied 512 MiB of a 64 GiB block in 1.5 s, into 513 MiB. No network file system has been tried, and no more hosts.

## Wrong guesses

- That a cluster with lost shards cannot refuse a job. The record's shard may serve, and it refused another rank count before the loss showed. So an archive with a copy lifts that refusal for folders too.
- That a higher step is a later one. A second phase may count from zero again, and its checkpoint was erased for the first phase's copy. The record now makes up for steps that do not rise. A count of checkpoints would not do, as `fdsm_step` takes them by time.
- That a folder which may not be erased can go on as it is. It repeated work that the archive had, and pruned those copies. Now a folder that is behind is loaded or refused.
- That a cluster's id names one writer. Copies of a one-host folder wrote to one archive in turns, and one loaded the other's work.
- That keepers report every lost disk. Blank hosts start no node while fewer than half of the hosts run, so three wiped hosts of five look only silent. They leave a note.
- That a loader's block could simply be called its checkpoint. The search of the record's states objected, and the launcher now puts the checkpoint back, as for any `--continue`.
