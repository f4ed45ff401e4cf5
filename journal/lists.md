# Readers of many shards go by their keepers' lists

Status: current.

It replaces the registration of sibling shards in [four-hundred.md](four-hundred.md).

## The problem

A reader registered with five keepers for each shard, which is ten messages, and again after each restore. With 200 hosts that was a quarter of tidewater's messages.
A host that had once read all over the block also sent four heartbeats a second to every other, for ever.

## Options

Calculated for one host that reads all over 64 GB, with 400; 1,000 hosts.

| option | idle heartbeats a second | messages at a restart | flaw |
| --- | --- | --- | --- |
| Register for each shard | 1,600; 4,000 | 41,000; 82,000 | |
| One tenancy for each group of five keepers | The same | 800; 2,000 | A lost writer resets whole groups |
| Heartbeats by machine | The same | As at first | There is one node a host |
| Readers' leases four times as long | 400; 1,000 | As at first | A dead reader stops writes for 5 s |
| Five witnesses for each host | 40 | 0 | A reader that is cut off with three of its witnesses can never be evicted, though the page's keepers are healthy |
| A list in every renewal, for all readers | 32 | 0 | Changes every batch. A silent host delays all the resets of any keeper that it has used |
| **Lists as messages, for readers of many shards, and rests** | 32, beside what its writing needs | 800; 2,000 at the least | Chosen |

If three keepers alone may go on, a busy reader must keep hearing from them. So only idle traffic can be constant.

## The design

A subscription is a registration for all that a keeper lists, so `link/lease` is unchanged. It belongs to a session, and a subscriber that does not confirm a recall loses that session, as a slow tenant does.
Each subscriber has one list on its way at a time, so recalls that begin together share it.

- **The first 32 shards are still registered.** Writers need that path anyway, and a host that reads only its neighbours then holds up no other reset.
- **Only the steward sends a view unasked.** A view is ten times the size of a list's entry.
- **A confirmation names the shards still held.** Otherwise one slow release would hold up every recall at that keeper.
- **A rest is a lapse that was chosen.** The pages are hidden by the same code. A shard in which anything waits does not rest, since it would miss a reset.

Idle writers do not rest. Their leaving would need a reset, and a host writes few shards.

## Figures

`bench/control-traffic`, on eight cores of a busy machine. Single runs.

| count | hosts | before | after | by |
| --- | --- | --- | --- | --- |
| Tidewater's messages for each page fetched, from its start | 50; 100 | 4.19; 4.87 | 3.64; 4.01 | Lists |
| A node's messages to register or subscribe, writers' too | 50; 100 | About 4,600; 6,900, by its tenancies | 1,012; 1,157, or 4% of all | Lists |
| Heartbeats a second of a rank's host that has read all over | 100 | 399 | 147 | Rests |
| The same of a host that has not | 100 | 148 | 141 | |

With 200 hosts, and pages sent in runs, a node had sent 1,511 such messages by its 6,000th page. That is still a fifth of its messages until then, the cluster's start included.
Lists do not help a job to start: 200 hosts take about 20 s on eight cores, and 400 had not started after 80 s. The profile is flat, with a fifth in TLS and a third in the kernel.

The heartbeats that are left go to the keepers of its own tile, the writers of the shards that it keeps, and its row and column. The job record's five keepers still hear from every host.

## Why a start on few cores is slow

Each node of 200 takes about 25 ms a second once its job only meets, which was all that eight cores of a busy machine gave. Of a start's batches, 82 to 95% are bare heartbeats.
The job record's steward gets no larger share than the rest, and with 400 hosts made ten turns a second. With a lease of 10 s, and so an eighth of the timers, those 400 started in 42 s and 210 s of processor time.

Launchers' calls also time out then, and begin again. Sixteen times the timeout gained nothing in three pairs of runs with 100 hosts on two cores. Sending a strained node's heartbeats directly showed no gain either, in noisy single runs.

## What failed

- A subscriber that got no lists subscribed again in each new session, and so held up a recall for ever. One that owes a confirmation now stays in its old session.
- Random seeds did not find three of the planted bugs in 100 s: no wait for subscribers, no floor, and a list that outlasts its keeper. Each has a story.

Of 6,000 seeds, about 2,250 recall a listed tenancy, 860 rest and 680 wake. `tests/protocol/mutants/bugs/lists.toml` has the rules.
