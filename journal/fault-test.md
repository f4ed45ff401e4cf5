# Testing the promises on real processes

Status: current.

The simulator covers the protocol, but not TCP, the kernel's paging, timers, real disks, the launcher or a shortage of
processor time. The fault test covers those, from outside. It was written from the interface and the requirements, apart
from the protocol, and shares no checking code with the simulator, so that one mistake cannot blind both.

All figures were measured on one 32-core machine with other work on it, at load averages of 50 to 300.

## Choices

| question | chosen | set aside |
| --- | --- | --- |
| Linearizability | Unique values, which make the check a sort. A million operations take seconds | A search of orders (not built) is exponential in the unanswered operations, and a storm leaves thousands. It serves as the reference in the checker's own test |
| Exactly once | A tag in each addition, and a subset sum over the unanswered ones | Bounds alone, between the acknowledged and the attempted: one unanswered addition hides one repeat. They remain the fallback when there are over 100,000 subsets |
| Fencing of locks | A section's read and write count as one step of the register, so a late write from a former holder shows as a lost update | Overlapping sections alone: a paused holder's section has no known end |
| Partitions | One network namespace, a loopback address a node, and nftables rules on input | A namespace a node (not built) needs a bridge, and cuts nothing more |
| Aiming at a checkpoint | A preloaded library notes when rank 0 enters and leaves, and holds the job at a step | Random times seldom hit a few milliseconds, and the job might end before the faults do |

## What it found

No run has shown a stale read, a lost write, a repeated addition, a shared lock or a wrong digest. It found three faults
of time, which thousands of simulator seeds had passed. Each now has a story in `tests/protocol`.

| finding | cause | before | after |
| --- | --- | --- | --- |
| A node that could send but not hear delayed others by over 2 s | The protocol relied on the node saying that it was deaf. TCP stops sending without acknowledgements, so that never arrived; the simulated network had delivered it | 2.23 and 2.27 s | At most 1.91 s in 16 cuts |
| An unlock starved | It waited until its process had no operation in progress, and other threads kept starting them | 9.3 s | 0.35 s |
| Writes starved behind stores | A node's turn with a page went to its stores, and its operations went to the back of the queue | 2.1 s | 0.39 s |

The last two are from `overload --seconds 15` on four cores. It had passed, since nobody was fenced; the clue was that
it had taken a lock 78 times in 118,000 operations.

A wrong guess: suspecting a deaf node after a tenth of a lease, in place of two fifths, passed two runs and failed the
third. The node's first heartbeat after the cut echoed something from before it, which cleared the suspicion.

The first two regression stories for starvation passed without the fixes, because simulated operations finish in step
and an ordinary write escapes by being shipped to the owner. They were rewritten until they failed.
