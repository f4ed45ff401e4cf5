# A node for each rank, up to 1,000

Status: current.

**The problem.** A node has one thread. With 16 ranks and no checkpoints, the ocean at be5a524 made 44,300 steps an hour on 16 nodes, 28,700 on 8 and 22,700 on 5.
With a checkpoint each step it made 17,800, 10,500 and 8,500.

| How the hosts were given | Nodes before | Now |
| --- | --- | --- |
| One machine | One a rank, up to 8,192 | Up to 1,000 |
| `--slurm` | One a task, up to 8,192 | Up to 1,000 |
| A list with counts | One a slot, and refused above 8,192 | Up to 1,000, in proportion |
| A list with none | One a host | One a rank, up to 1,000 |

| Option | Why not |
| --- | --- |
| One for each rank, always | 400 hosts would have 13,000 to 51,000, and 1,000 barely start |
| One for each host | A node serves about 20,000 faults a second, and tells only 63 mapping processes apart |
| A node with several threads | 16 workers installed and punched 3.2 million pages a second with a memory file each, but 0.52 million in one |

The limit is the design's scale. No run has compared 1,000 nodes with more.

**The cost.** A blank host works the count out from `-n`, as it did with `--slurm`. If the cluster was made with another, that host needs `--slots`.
