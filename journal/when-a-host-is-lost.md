# When a host is lost

Status: current.

A launcher's lock is held through one node. Its watcher took a free lock for a lost host, unless the launcher had raised its word in the roll by that very moment. That was a race, which a healthy host lost whenever
[a spare node died or its launcher stalled](bugs/launching/pause-taken-for-lost-host.md).

| option | why not |
| --- | --- |
| A lock through each node | Hundreds more locks, and a host of one node still races |
| Always wait some leases for the roll | A killed launcher beside standing nodes would cost those leases, and the next attempt would count on that host meanwhile |
| **Ask the host's nodes whether a launcher lives there** | Chosen |

The kernel knows: a launcher holds a lock on its folder, which its nodes can test without touching the disk. `judge_host` is the whole rule, as a pure function.

- The nodes have no launcher: lost at once, as before.
- They have one: it gets four leases, the least patience of a job, to return. The bound is for a host that its watcher can reach and the cluster cannot.
- They are silent: the lock was freed by the keepers, after the job's patience. If the host still has ranks in an attempt that stands, it gets one more lease.

For that last step the lock must be held through a node with ranks, since keepers are patient only with those. So it moved from the host's last node to its first.

A launcher also urged the keepers as soon as one of its own nodes seemed paused, which cut the patience to one lease on hosts with several nodes. That is gone.

**Cost.** A host that has lost power is removed from the record a third of a lease later, which delays a restart only if it led the launchers. A node that is stopped for good on a host of several costs the job's patience, as a silent host does.
