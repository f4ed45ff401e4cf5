# A slow spare

Status: current.

**The problem.** One host of 25 had no rank, and a link of 200 packets a second. Steps of 0.3 s then took up to 4.0, 10.9, 4.0, 1.9 and 2.1 s in five runs.
A dead spare costs one lease. A slow one is still heard, and earns up to eight leases of grace.

| cause | what it cost | rule |
| --- | --- | --- |
| Its launcher reads the job record, and each commit had to invalidate that copy | 1.2 to 3.8 s for every checkpoint | A spare reads and writes control pages in passing, unless it reads them in quick succession |
| Its launcher's lock makes it a writer. Two keepers missed it and began a reset, but the other three renewed it for a further lease, and then waited that out | Two leases, and its grace | A complaint names the spares that are missed, and a recall stops renewing those at once |
| It is some shards' first keeper, and so their steward | 9 s in one run, by the logs | Keepers ignore its recall if three others are at hand |

With the first two rules, the longest step was 1.2 to 2.4 s in 12 runs, and 9.0 s in one. With all three it was 0.8 to 1.5 s in ten, of which three watched for 20 s and the rest for 6.
The first two were not measured apart, and [groups](keeper-groups.md) came with them.

| option not taken | why |
| --- | --- |
| The spare stands aside, as for lost packets | A dump that fills its own link would lose its lock |
| No grace for spares | The same, although nobody may be waiting |
| A verdict that three keepers agree on, and tell all hosts | Only the keepers of the shard that waits need it, and they already complain to each other |
| The same rules for hosts with ranks | They have stores to save, and giving one up restarts the job |

No lease is cut short, and an ignored recall is a lost message, so no promise depends on these rules.

*Wrong guess:* that a verdict could wait until a lease had run out. A crowded shard's reset begins when a writer fades, half a second sooner, and a step took 2.4 s.

*Wrong guess:* that an ignored recall always ends with another keeper taking over. A spare that knew itself suspect ignored its own, while three keepers that had restarted followed it.
That reset needed all five, so the shard stood still for as long as the suspicion lasted, up to 48 leases (seed 388545444595).
A node now heeds its own recall. A keeper that ignores another's needs no such rule: the writers' releases make it take over.

*That was a wrong guess.* In seed 305274884084 at f0aeedc, two stewards took turns at one reset, and each was ignored by a keeper whose answer it needed.
So a keeper does without a suspect only until the shard has stood still for two leases.
