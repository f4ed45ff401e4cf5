# A lost host: where its ranks go, and how soon they run

Status: current.

## Placement

A lost host's ranks went to the least loaded node with the lowest number. With four nodes a machine, the first
machine took all four, and the next loss's four went to the second. The slowest machine sets the pace of a step.

Ranks and launchers each work the placement out from the job record, so the record must say which nodes share a machine.

| option | |
| --- | --- |
| Another set of nodes in the record | It takes 1,024 bytes, and the page had 168 left |
| Take the boundaries from the set of launchers | That set changes during an attempt, when a spare is lost, and the placement would change with it |
| Launchers use their `cluster.toml`, and tell their ranks | Hosts may have different lists while one is being added |
| Spread evenly by node number | Wrong when machines differ in size |
| **Runs of equal hosts, as Slurm writes `4(x100)`** | Chosen: 64 bytes. Past sixteen runs, the rest count as the largest of them |

[four-hundred.md](four-hundred.md) has the step times after losses on real machines.

## The restart

Eight loopback hosts of two slots ran `test-stepper`, and all processes of one host were stopped. The times are from
then to the next checkpoint, with the two builds in turns.

| | nine losses, in seconds |
| --- | --- |
| Before | 1.68, 1.83, 1.91, 1.93, 2.28, 2.29, 2.29, 2.29, 2.32 |
| After | 1.78, 1.84, 1.85, 1.87, 1.87, 1.90, 1.90, 1.91, 1.93 |

The leader asked every node whether it lived, by a record that it had read before the shards' resets. If the lost host
was still in that, it waited a third of a lease for it. Now it asks during the resets, and again only if the record has
changed. Of what is left, 1.27 s is the lease, about 0.25 s the resets, and about 0.3 s the restore and one step.
