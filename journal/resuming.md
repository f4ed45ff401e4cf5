# What a job goes on from, and what it waits for

Status: partly replaced by [continue-only-when-asked.md](continue-only-when-asked.md) and [job-record-state-machine.md](job-record-state-machine.md).

## A run is not yet a job

A run used to take the block over as soon as one launcher began it: it replaced the record's command, and `--fresh`
dropped the checkpoint. One late host could so erase a finished result, or make it look unfinished. Undoing that when the
launcher gives up was rejected, because a launcher may be killed instead. Now the run only proposes, and `begin_job`
commits once the hosts have gathered and the shards serve. Hosts that gather must agree about `--fresh`.

A requeued Slurm script gives `--fresh` again.

| rule | |
| --- | --- |
| Always erase | Loses days of work to a preemption |
| Refuse | Safe, but wastes the requeue |
| Once for each job id | Wrong in `salloc`, where the user edits the input and means it, and in a loop over inputs |
| **Resume if this is the first job since a requeue, and the script has erased exactly once** | Chosen. A loop starts over, as its script does |

systemd gives no count of restarts, so there `--fresh` still erases each time.

The README's line uses a shared folder. A local disk is faster, but after a time limit Slurm usually gives other hosts,
which would start at step 0. All of this was tested against a stand-in for `srun`, and not against Slurm.

## Waits

The launcher cannot see its ranks' faults. Each host surveys its share of the shards, in rotation, and only while its
node passes no barrier, so a job that steps pays nothing. A full survey by every host would be 6,400 questions from each
of 400. With nine loopback hosts split five to four, six times, every launcher ended.
With `--give-up-after 8s` they took 9 to 12 s from the cut. An earlier build took up to 30 s.
The first guess, a leader's wait for the shards that doubles
to 20 s, was wrong, though that wait is now bounded too. The cause was that each of nine hosts had a ninth of the
shards, which all have the same five keepers, so some hosts found nothing for several rounds. A share is now the shards
of about sixteen nodes.

A rank that exits with zero may never have attached, so its node may know nothing of the attempt. A stand-in process
joins in its place and makes a collective call of its own kind, and the check on differing calls does the rest. Counting
barriers through the job record would have needed polling on every host.

## Tables that only fill

The lock pages were the one that was found. A cluster that the older version had left stuck at its 171st job ran 900
more, each with `--fresh`, a restore and a checkpoint. From the 300th to the last, a node's own memory went from 6,680 to
6,688 KB, and its descriptors and the folder's size did not change. Node numbers are never used again, so a cluster can
have had at most 8,192 nodes.

## MPI's ranks

A call such as `fdsm_attach_rank(rank, ranks)` would need no wrapper. But the library sees neither the rank's exit
status nor `--resume` and `--fresh`, so it could not tell a finished job from a failed one. `fdsm join` does, and the
program needs no new call.
