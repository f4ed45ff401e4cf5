# Jobs without a manager

Status: current, but for how ranks end and the record changes: see [verdicts.md](verdicts.md) and [job-record-state-machine.md](job-record-state-machine.md), and for hosts that return: see [stragglers.md](stragglers.md).

Figures were measured on one 32-core machine that was busy with other work (load 40 to 130), once each unless a
count is given. Hosts were loopback addresses. Options without figures were judged by counting messages, not built.

## The problem

The same command starts on hundreds of hosts. They must agree on whether the cluster is new, which attempt is
running and where each rank goes, and notice a lost host, with no special host, no polling and no storm.

## Noticing a lost host

| Option | Verdict |
| --- | --- |
| Every launcher waits for every rank's lock, as the first design had it | 160,000 waiters at 400 hosts |
| An elected conductor watches all | It needs 400 calls in flight, and its own loss costs a second lock timeout |
| Heartbeats in a page | A second failure detector beside the leases, and saves for ever |
| **A ring: one lock a host, awaited by the host before it** | Chosen. One waiter a lock, and no traffic but leases |

A launcher whose node restarts loses its lock though its host lives. It raises a counter before it queues again, so
its watcher can tell the two apart.

Wrong guess: that the ring would be the first to know. The other ranks are fenced one lease after a host dies, but
its lock passes on after two. Under Slurm the job restarted at once with the rank still on the dead host, and
again 1.55 s later. Now the launcher that starts an attempt after a loss first asks the nodes, for a third of a lease
at most, and places no rank on the silent ones: one restart. That is only a hint. A host that was wrongly left out asks
for its ranks back, and the restart that follows skips the question, so a one-way cut cannot make it loop.

## Agreeing

The record is one page, changed by compare-and-write. It holds the set of usable nodes and not each rank's node:
placement is a function of that set, so 65,535 ranks need no second page that could disagree with the first.

Arrivals and completions do not go through the record, where 400 hosts would lose about 80,000 races. Each writes a
word of its own and then reads the others'; the last one sees them all. Launchers sleep on a separate bell word, so
the checkpoint of every step wakes none of them.

A job whose launchers were all killed is recognised by its free locks. A ping with a timeout would be quicker for a
live job, but would end one that is merely suspended.

## Formatting

All hosts asking all others is 160,000 connections, so the first listed host collects the reports, once. Half of the
cluster id is a keyed hash of the description: a host that has lost its folder then works the description out by
itself, and nothing has to serve it. The price is that such a host needs the original options. At first the whole id
was that hash, which was wrong: a folder left from an earlier cluster with the same key, hosts and options passed for a
current one. So the collector now draws the other half, and a blank host asks the running nodes for it.
`cluster up` on 100 hosts took 0.6 s,
and a job of 98 ranks on them 2.4 s from start to end.

## Starting many nodes on one machine

| `fdsm run -n N -- true` | 3 | 64 | 400 | 1,000 |
| --- | --- | --- | --- | --- |
| Each node runs as soon as it is started | 0.14 s | 0.5 s | 2.9 s | 71 s |
| Nodes are held stopped until all are started | | | | 7.4 s |

The likely cause is that early nodes filled the cores with calls to peers that did not exist yet, and so slowed the
starting of those very peers.

## What the tests found

- A launcher killed just after starting a rank had not yet told its guardian, and the rank's children lived on. The
  rank now reports itself before it runs the program.
- `fdsm status` said healthy straight after `cluster retire`, because no node had read the change. Stopping three
  retired nodes then stranded the block. The command now waits until this machine's nodes have read it.
- The option parser split a program's argument `[a,b]` in two. The arguments are now taken as they came.
- `srun` reports failure after a lost host although the job finished, so the batch script keeps a mark of its own.

Random kills and pauses of ranks, nodes and launchers, one or two at a time with a 500 ms lease, gave no wrong value
and no hang in 199 faults. With the default lease, the ranks of a five-rank job started again 0.1 s after one was killed, and
0.3 to 1.6 s after a node was. In the slow cases the launcher was waiting for the record's shard.

## Telling every node of a checkpoint

A node stamps each save with the last checkpoint that it knows of. Where processes outside the job may write, a checkpoint
therefore ends by telling every node. It first gave an absent node one lease, and the guarantees listed the hole: a writer that
is cut off together with three keepers keeps its lease, never hears, and its later writes survive a restore. The lease now starts
only once three keepers of every shard have heard. The price is that such a checkpoint waits while a node is away and any shard
lacks its quorum. With all nodes there it costs what it did.

## Telling that a job is abandoned

*Wrong guess:* that closing a live job by mistake costs only a restart, so that five of its launchers' locks were sample enough. The
audit showed the rest of the price: while the job was closed, writes from outside it were accepted, and its next restore undid them. Its hosts had been
restarted in turn, and each lock was free when it was tried. Now every launcher's lock is tried, and the job is closed only if its attempt and its
hosts are as they were before the first. A live job still costs one try. An abandoned one costs two saves a host, which was not timed at hundreds of hosts.
