# Plans move ordinary copies, in groups

Status: current, but for steady strips: see [direct-strips.md](direct-strips.md).

## The problem

With lending, the ocean made 0.35 to 0.5 of MPI's rate. At each beat, each page of a halo cost a subscription, a request, a step at both ends, a snapshot, a hash, a version and a debt.
A prototype with a given plan, no engine and no saving showed what might be had, on 8 ranks of a machine where MPI took 30 ms a step:

| of MPI | rings | TCP | one exchange of 2 KB out and five in, over rings, µs |
| --- | --- | --- | --- |
| Subscriptions | 0.51 | 0.41 | 108 |
| A bare node runs a plan | 0.80 | 0.64 | 24 |
| Its pages ride on the barrier | | 0.76 | 26 |
| The rank runs it, with protection keys | 0.87 | 0.85 | 5.6 |
| The sums are relayed too | 0.96 | 0.95 | |

## Options

| option | verdict |
| --- | --- |
| Standing copies, with a page state of their own, samples for saves, and a way to break them | Designed and model-checked, with eleven rules. Not built: each of paging, syncs, firm reads, sweeps and reclaiming would need a second path, and a monitor's load breaks the plan |
| The writer learns when to send | Not built. The reader already knows when it needs a page, and says so in a packet that it sends anyway |
| **A pull for each beat, whose reader joins the ordinary copy set** | Chosen |
| Protection keys; relays | Raw calls get round keys, and a relayed page can be where no checkpoint finds it |

The one new state is a page that is dirty and shared. Saves treat it as any dirty page, and stores as any shared one. So the model's rules on samples, cuts, breaks and tenancies need no code.
What is left is in `tests/protocol/mutants/bugs/pulls.toml`. This design has run under the simulator's random plans, and has no model of its own.
The price is that each page is still looked up in three tables at each end, and copied four times.

Pushed dirty bytes first had a flag that kept them from being relayed, reclaimed, named in a request to own, or taken for saved (5f74543). No seed of 2,500 noticed the loss of the first three tests.
A version that matches nothing replaced all four.

A process is asked to unmap a page a beat ahead, before the page has come. It says when it begins, so the node knows that a later mapping is undone too.

## Gains

Median ms a step, 8 ranks, single runs in turns, on a machine whose other cores were compiling. MPI took 18 there.

| change | before | after |
| --- | --- | --- |
| Pulls and their learner, in place of subscriptions: the step | 38.7 | 35.3 |
| The same: from the last rank's arrival until the halos are in | 2.9 | 1.0 |
| The same: one subcycle, µs | 101 | 102 |
| The same with `--no-lending`: the step | 191 | 144 |
| A kept page does not wait for the halos to be unmapped: the sums | 3.0 | 2.6 |
| A large plan waits one turn: the sums | 2.6 | 2.0 |
| 64 pages a turn, not 256: until the first rank has its halos | 0.91 | 0.63 |
| Each rank has its own core: the step, 16 ranks on 5 nodes, idle machine, three runs | 110, 111, 111 | 76, 82, 83 |

On an idle machine, 16 ranks gained less, and neighbour waits lost. Median ms a step of 70 (30 for the older build on 5 nodes), three runs in turns. The later build also meets in rounds.

| | subscriptions, b403cfe | pulls, 0617bae |
| --- | --- | --- |
| Rings | 65, 63, 59 | 63, 65, 49 |
| TCP | 95, 99, 81 | 98, 93, 74 |
| 5 nodes | 129, 174, 110 | 94, 90, 73 |
| Neighbour waits | 63, 59, 51 | 71, 65, 56 |

## The loss came from a plan that ran twice

Before bbf4852, a barrier with a large unmapping gave the executor the last beat's plan again. The ocean has one such barrier in each step. The table above and the one in the next section both predate the fix.
Below, one later build runs with that line's fix switched off and on: 16 ranks, 70 steps, in turns, on a machine whose other cores were busy. Counts are sums over the nodes of one run, its start included.

| neighbour waits, two runs | subscriptions, b403cfe | pulls, plan twice | pulls |
| --- | --- | --- | --- |
| Steps an hour | 69,600; 62,500 | 58,800; 61,300 | 71,500; 66,500 |
| The water, ms | 14.5; 15.2 | 20.9; 19.9 | 13.8; 15.1 |
| One subcycle, median µs | 107; 125 | 123; 129 | 123; 123 |
| Turns | 670,000 | 977,000 | 692,000 |
| Sleeps | 38,000 | 301,000 | 47,000 |
| Faults that waited for another node | 5,700 | 13,300 | 7,200 |
| Batches | 757,000 | 778,000 | 758,000 |
| Messages | 2,251,000 | 2,564,000 | 2,526,000 |

| barriers, one run | subscriptions, b403cfe | pulls, plan twice | pulls |
| --- | --- | --- | --- |
| Steps an hour | 62,500 | 65,200 | 70,000 |
| One subcycle, median µs | 132 | 149 | 133 |
| Turns | 753,000 | 1,025,000 | 943,000 |
| Sleeps | 27,000 | 91,000 | 36,000 |
| Batches | 944,000 | 1,254,000 | 1,296,000 |

**The wrong guess was that the subcycles had become slower.** With neighbour waits, nearly all of the loss lay between the halos' barrier and the first subcycle.
These suspects were looked at with the fix in, and none was changed:

| suspect | finding |
| --- | --- |
| More batches for pulls and drops | None. There are 12% more messages, in the same batches |
| Hastening | About 3 pulls a rank and step. A pause of 5 ms in place of 400 µs showed no gain in two noisy runs |
| A page that is opened late | Upgrades and invalidations are within 7% of b403cfe's. On 8 ranks under heavy load there were 16 to 58% more |
| System calls, but for polling | 3% more ioctls. Futexes, unmappings and minor faults are level |
| The learner and executor | They, the puller and the pusher take 4,500 samples where subscriptions took 2,200. But the node's own code, less its polling, is level: 31,300 against 31,200 |
| Hashing a page of each dropped run | About 1.5 µs a subcycle |
| Meetings in rounds, and their trials | 26 to 37% more batches than the tree, and a quarter more turns. The median subcycle took 139 and 134 µs, against 138 and 131 with the tree alone |

## What is missed

16 ranks, 200 steps, an idle machine, medians of three runs. Times are ms a step, but for the subcycle.

| | steps an hour | MPI's | ratio | aim | halos | water | one subcycle, µs | sums |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Rings | 58,900 (to 64,400) | 140,600 (118,300 to 148,200) | 0.42 | 0.7 | 10.6 | 17.3 | 213, of which 36 compute | 3.0 |
| TCP | 44,000 (38,700 to 44,900) | 93,600 | 0.47 | 0.6 | 11.4 | | 404 | 3.7 |
| 5 nodes | 41,000 (40,200 to 44,600) | 140,600 | 0.29 | 0.45 | 11.9 | 18.6 | 374 | 3.7 |

**The wrong guess was that work for each page is the largest cost.** That holds for the halos. But the 120 subcycles are nearly half of a step, and each moves one page to each neighbour.
Their cost is for each message and each turn, and pulls have not changed it. One node's subcycle on 8 ranks, beside the bare node's 24 µs:

| µs | for |
| --- | --- |
| 40 | The rank: 24 computing, with one minor fault; its unmapping; two switches |
| 6 | The call: the meeting, the learner and replay |
| 6 | Protecting, copying and dropping |
| 10 | Seven batches out |
| 18 | Seven batches in, and their turns |
| 11 | Five pages copied and mapped |
| 6 | Opening its own page, and waking the rank |

No function has over 1% of the profile, apart from polling. On 16 ranks 0.7 of MPI would leave about 60 µs for a subcycle, of which the rank alone needs 50.
So that aim needs ranks that exchange small strips without their nodes, as [they now do](direct-strips.md).

## Tried, and left

| idea | finding |
| --- | --- |
| No minor faults on reopened pages | Lifting the protection leaves a fault of 1.1 µs a page. Unmapping and mapping 430 pages costs 0.21 ms against 0.49, and populating them 0.34. Under 1% of a step |
| Encoding straight from the frame | The numbered channel may send a message again after its page has been punched. The copy is 0.5% of the profile |
| A polling node pauses the processor between looks | 64, 59, 48 ms a step against 63, 65, 49: within the noise |
| No replay | 64, 56, 49 against the same |
| 32 pages a turn | No better than 64 |
| Holding a writer until its readers are done | Not built. Their word comes in the batch that it waits for anyway |
