# Resetting shards that everyone uses

Status: current.

**Problem.** With 400 tidewater clients at full load, a healthy client waited 3 to 8 s after one machine failed, where 2 s is
promised and 16 nodes take 1.64 s. Tidewater's Zipf reads make every node a tenant of every shard, and its hot pages lie in three shards
that everyone reads and writes. A machine of four nodes is, by count, the steward or a writer of about 330 shards.

All runs below are single runs on 100 machines of 4 cores with four nodes each, 160 MB a rank, and the processors 97% busy. With no failure the
longest wait there is 0.3 to 0.6 s. Each reset logs the time of its phases, and each thread that waited over a lease logs its page; every
step below came from those two lines.

| step | what the logs showed | longest wait |
| --- | --- | --- |
| Before | After a reset every node rereads the hot pages from one steward: 400 x 12 MB | 3 to 8 s |
| Clean copies outlast the reset (`coherence/reclaimer`) | The recall now dominated, with a median of 620 ms: five keepers each recalled 400 tenants from each shard | 4.2 s, and 6.0 s while seats were filled |
| The steward alone recalls a crowd and passes the releases on; registrations that come early are kept; seals list runs of versions; the recall begins at 0.6 of the missing writer's lease | Single turns of a tenant took 1.5 s | 2.2, 3.9 and 3.3 s; 1.4 s while seats were filled |
| A tenant sets its pages aside a few at a time, for a tenth of a lease at most | Those turns were copying pages into fresh memory, at 20 µs each | 2.17 s |
| The steward enters a reclaimed copy in a copy set only when the page is asked for | | 2.01 s; two machines 2.34 s; a pause 2.55 s |
| Copying in the background waits a lease after a crowded shard opens. With it came a wider first TCP window, and fixes to the couriers | The slow shards had been the dead steward's. They pass to the same few machines, which at once began to copy 400 MB. Now every recall ends with the dead node's lease | 1.89, 1.96 and 1.97 s |

The last row is from another day, on machines that were at first twice as fast, so it overstates its step. Half an hour later on those machines, the code of the first row gave 3.8 s.

## Keeping copies through a reset

| option | verdict |
| --- | --- |
| Relay the rereads through other readers | Already there. It spreads the bytes, and all 4.8 GB still cross a full network |
| Each request names the version that its sender has, and the answer comes without bytes | Kept for a reader that asks to write. For the rereads it would leave 3,000 requests a node at one steward |
| One message for the shard, listing runs of versions | Chosen. The answer is an ordinary read of all those pages: the reader is in the copy set before it is told |
| Keep the rights too, and reset only the dead node's pages | Not built. Nobody knows which pages a dead node owned, or which grants were on their way to it; finding out is the recall |

Versions can be compared across generations because a reset's record keeps each chosen version's name. A restore chooses older versions, so the copies then
do not match and are dropped.

## Beginning early

A recall is safe at any time, so it need not wait for the missing writer's lease to end. In a crowded shard it begins when that lease is 0.6 gone, and the
healthy tenants release while the rest of it runs. The price is a needless reset if the writer comes back in between. Shards with few tenants still wait, since their recall is short.

*A bug that this brought:* a registration that was kept during a reset could be made in the next generation, after its tenancy had ended. Nothing renewed it, so it ran out
and ended a healthy job's attempt. A review found it; the tenant now releases a registration that it does not know.

*And one from the wait before copying:* a replacement is due one lease after a shard opens, so it restarted the reset just before the copies began, for ever. A
simulator seed found it. Only a shard that has been open for three leases now waits.

## The lease

*Wrong guess:* that a shorter lease would cure the tail. Before the last row above, 1.2 s in place of 1.5 s gave 2.64, 1.91 and 2.95 s.

After it, the three failures went like this, in seconds from the loss of power:

| | median | latest |
| --- | --- | --- |
| The recall begins | 0.67 to 0.79 | 0.88 |
| Three keepers are drained | 1.47 to 1.49 | 1.53 |
| The shard opens | 1.49 to 1.51 | 1.63 |
| A thread that waited over a lease has its page, counted from its fault | 1.63 to 1.66 | 1.97 |

So three quarters of the wait is the lease, and the rest is about one ordinary longest wait, which no reset can avoid. A margin of 30 ms is no promise, and the default went from
1.5 to 1.25 s. That costs a fifth more heartbeats when idle, and a node that stands still with its deputy is given up a quarter of a second sooner.

It was not enough once the machines had slowed by a third. Eleven single failures then cost 1.39 to 2.35 s, and four of them over 2 s. Every shard still opened within 0.2 to 0.3 s of
the lease's end, in the two that were looked at, apart from a few at a slow steward. The rest is the queue in front of that steward and on the hot pages. A lease of 1 s would
take another quarter of a second off, but the job's rate may already have paid for 1.25 s ([real-machines.md](runs/real-machines.md)). Spreading a dead
steward's shards over more than its four neighbours is the next thing to try.
