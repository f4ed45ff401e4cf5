# Fixed groups of keepers

Status: current.

**The problem.** A shard's keepers were five neighbours on a ring. So three hosts of one chassis always stopped shards: 30 of 256 among 25 hosts.
Seated writers and replacements then scattered the keepers, and a host that came back or was added kept nothing.

The chance that some shard loses three keepers, with a block of 64 GB. It comes from a model of each rule, exact for 3 and from 2,000 draws for the rest.

| 400 hosts; so many fail at random | 3 | 8 | 20 | 3 of 1,000 |
| --- | --- | --- | --- | --- |
| The ring, as founded | 0.023% | 1.5% | 22% | 0.004% |
| The ring, with writers seated | 0.24% | 10% | 83% | 0.031% |
| The ring, after 400 reboots | 0.39% | 20% | 99% | 0.039% |
| **Groups: as founded, with writers seated, and after any reboots** | 0.008% | 0.4% | 8% | 0.001% |
| Groups, while four hosts are away | 0.009% | 0.4% | 9% | 0.001% |
| Groups, with a fifth more hosts added | 0.009% | 0.3% | 8% | 0.001% |
| Groups, with a tenth retired and as many added | 0.013% | 0.5% | 15% | 0.002% |

## Founding

| option | verdict |
| --- | --- |
| A random shuffle | Three neighbours are as bad as any three, but a fifth of the hosts in a row still stops shards |
| **Built:** deal the hosts out in turn | Among 400, any 160 in a row may fail. The worst three are 80 apart |

Within a group the ring's rule still applies. So an older cluster, or one of under ten nodes, is simply one group, and needs no code of its own.
`grouped` is part of the cluster's id and of each node's label. A blank host that is refused tries the id that it would have had without.

## Writers

| option | 3 of 400 | fellow keepers | verdict |
| --- | --- | --- | --- |
| No seat | 0.008% | 4 | A checkpoint sends [half as much again](seating.md) |
| One seat, as before | 0.23% | 80 | Undoes the groups |
| The same, with eight shards in a row in one group | 0.05% | 19 | A job that uses a tenth of the block would save to two thirds of the hosts |
| All five seats in one reset | 0.008% | 4 | A new safety rule, as the two sets share no keeper |
| **Built:** five ordinary replacements, while the shard is empty | 0.008% | 4 | The first store waits for five resets |

The view names the writer, so where a shard belongs follows from the host list and the view alone. Keepers hold writers back for up to a tenth of a lease after each move. Otherwise each recall would save pages for the next to copy.

The ocean on 20 addresses of one busy machine, with one disk, in three pairs of runs:

| | one seat | five seats |
| --- | --- | --- |
| Resets | 187 to 189 | 1,055 to 1,080 |
| From the first to the last, s | 1.9, 1.9, 2.1 | 3.6, 2.6, 2.6 |
| To the end of the first step, s | 3.8, 3.7, 4.8 | 6.0, 4.3, 4.1 |
| Sets of keepers among 31 shards | 27 | 4 |

That is paid once in a block's life. Later steps did not differ beyond the noise. It is not measured on real machines, where 3,585 single seatings took 3 s.

*Wrong guess:* that a tenth of a lease was enough for each move. On a busy machine some shards missed it, and finished five seconds later, under the job. The moves now hurry for two leases.

## Hosts that return or are added

One rule serves both, and the writer's group too (`keeping/homing`). A move never adds crowding, and spreading only moves a seat to lessen it, so the two cannot undo each other.
A job in step waits for every steward's move. With five stewards that each rest 32 times as long as a move took, it loses at most a seventh of its time to one group. Groups do not take turns.
A wiped host among 11 had 117 of its 118 seats again after 14 s, of which 5 were probation.

*What failed:* `fdsm status` said "degraded" in one call of twenty meanwhile. A survey met newcomers that had yet to confirm, or compared an answer with a later view.

Added hosts join groups by their number. Sending them to groups that have lost a member would keep exact fives, but each retirement would then move other hosts too. Groups never split, so a cluster that grows
to twice its founders has groups of ten, and six times the triples of fives.
