# Shortening the wait after a failure

Status: current.

## A killed node

**Problem.** In the ocean, 1.69 s passed between a kill and the job's restore, although the launcher had the node running
again after 0.1 s. The rest was the dead node's lease.

| sign of death | why it is or is not proof |
| --- | --- |
| A closed or refused connection | The node is gone, or a firewall says so. Its programs still have pages mapped, and a paused one may resume within the lease |
| A new incarnation | The same; and the old one may still run elsewhere from a copy of the folder |
| The launcher has reaped the node and its ranks | Programs outside the job may be attached too |
| A list of attached processes, checked by the successor | A write for each attach, and process ids are reused and differ between namespaces. Not built |
| A file lock that the node shares with every program | Chosen. The kernel frees it when the last holder has exited or detached. The file names its own inode and the boot, so that a copy proves nothing |

The successor's batches name the incarnation that has ended, and keepers reset at once. With 8 ranks on 16 busy cores the
restore was done 0.60 s after the kill (one run each way). A machine that dies, or a program that outlives its node and
stays attached, still costs the lease.

## Many cut links of one host

Each broken link took 0.65 s to notice, and a request can meet several in turn. Figures are from simulated runs in which
each direction of each of one host's links is cut with probability 0.35.

| change | 5 to 9 hosts: runs over 2 s, and the longest | 48 hosts |
| --- | --- | --- |
| Before | 2 of 40,000; 2.28 s | 12 or more of 1,500; 2.32 s |
| An old echo that comes by a relay renews nothing, and an unreachable tenant is reported after 0.75 of a lease | 0 of 60,000; 1.94 s | |
| A node with two detours starts every untried route through a relay | | 1 of 1,500; 2.03 s |
| The answer goes back through that relay, even if it is untried | 1 of 60,000; 2.007 s | 0 of 3,000; 1.99 s |

That was too small a sample: a larger one, after heartbeats had begun to travel in rounds, had 3 of 120,000 and 2 of 3,000 runs
over the bound, by up to 2.28 s. Three more changes followed. Detours in either direction make a node wary. A peer that
has been quiet answers at its next tick, so after a sixth of a lease without an answer a relay is tried, unless several are late.
And a relay that was only a guess gives way to the next after a fifteenth. Then small clusters reached 1.80 s in 60,000 runs,
and crowds went over once in about 2,300, with 2.03 s: a heartbeat in a round hides a stuck direct route for a while.
Behind a partition with one bridge, two ends that found it at the same moment each took the other's batch for a complaint,
and both moved on; a relay now gets a moment first.

The check had allowed a crowd twice the bound, and no longer does. It also
holds two crashes at once to 2 s: the longest of 21,500 such runs was 1.76 s.

Set aside, and not built: probing all peers once a node suspects its links, which behind a partition with one bridge is
every pair of nodes through that bridge; probing every unacknowledged message early, which adds two packets to each
sparse exchange; and a shorter default lease, which buys this with less tolerance of load.

## A node that keeps failing

Each failure of a writer stops its shards for a lease, and each reset starts the wait for a silent holder's lock afresh.
Keepers now put off its registrations as a writer, from the fourth failure in a row, for 1, 2, 4, 8 and then 16 leases.
The count is kept for each shard: a bar on the whole node would keep it from reclaiming locks where it had done no harm.
A death that was proved counts only in a young generation, since it costs no lease.

*Wrong guess:* that refusing registrations is enough. A keeper that restarts is first in turn to run the reset, and a
steward cannot be barred. The others now go ahead of it.

## Whom a lost lease stops

A lock's lease bounded the node's one deadline, so a lock on an unreachable shard stopped every mapping process there.
It now bounds only its holder's. Unsaved stores still stop them all: they share the frames, so the node cannot tell who
made a store or saw it.
