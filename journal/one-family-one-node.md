# One family, one account, one node

Status: current, but for stakes: see [exec-confirms.md](exec-confirms.md).

It replaces the designs in [child-on-another-node.md](bugs/library/child-on-another-node.md), [parent-confirms-undone-store.md](bugs/library/parent-confirms-undone-store.md),
[sync-after-exec.md](bugs/library/sync-after-exec.md), [exec-forgets-children.md](bugs/library/exec-forgets-children.md), [accounts-ended-with-links.md](bugs/library/accounts-ended-with-links.md),
[sync-after-failed-detach.md](bugs/library/sync-after-failed-detach.md), [fenced-for-what-parent-synced.md](bugs/library/fenced-for-what-parent-synced.md),
[fenced-for-neighbours-store.md](bugs/library/fenced-for-neighbours-store.md) and [own-restore-fences-on-childs-node.md](bugs/library/own-restore-fences-on-childs-node.md).

## The problem

A sync promises that the process's stores, and its children's, are saved and have not been undone. A lock promises that its former holder changes nothing more.
Only the node that has the mapping or the lock can keep either promise. But a process could have handles on any nodes and clusters, so the library routed calls over
detours, lent links and compared deadlines, while each node traced descent through 31 forebears and kept an account for each. That took 1,210 lines and had
fourteen known issues, six of them wrong answers. Each fix had added a case.

## Options

| option | result |
| --- | --- |
| Go on tracing kinship | An `exec` wipes the names, and a node cannot see another node's accounts. Two attempts had been taken back ([unsaved-store-stopped-its-node.md](bugs/protocol/unsaved-store-stopped-its-node.md)) |
| Fence every mapper at each restore | In three of the failing tests the parent never maps, and each restart would kill viewers |
| Let a child answer only for itself | A pool's parent that syncs after its workers have exited would confirm nothing |
| **One family, on one node** | Closes all fourteen. With the change to `fork`, `src` is 980 lines shorter. The new files have 745, where 250 had been hoped for. It refuses some programs that worked: those that map or lock beside a handle on another node |

## The design

A family is a process and the children that it forks while attached. `client/connection/family` keeps its record in a memory file.

- **Who is where.** Each link has an entry with a robust mutex, held by the link's own thread. The kernel frees it at a detach, the node's loss, a kill or an `exec`, so nobody cleans up
  and nobody waits for a stopped member. An attach and a first map or lock each show themselves before they look for the other.
  Counts in the file would stay raised after a kill. POSIX record locks need the descriptor, which many children close.
- **Who is a member after `exec`.** The descriptor is kept, and a record lock on the byte of its pid tells a member from a spawned program: `exec` keeps such a lock, and no child has it.
  A member that closes its descriptors gets the file back from its node. For any other node, or a restarted one, it has a *stake*: its pid and a part of the family's name, in its soft `RLIMIT_LOCKS`.
  A process with a stake and no file starts a family whose stores count as lost. The node sets a child's stake at its first store, so that a child which only closes and calls `exec` has none.
  A script may reset the limit, and a finite hard limit leaves room for only a part of the pid, so the record lock stays beside it. The environment does not pass an `execve` that names its own, and wrappers of `close` miss a shell in between.
  The stake is also a symbolic link in `/dev/shm`, named by the process's pid, pid namespace and start time, which nothing that it does can change. Its node removes that at its exit, and each node's start sweeps up the rest.
- **Whether there are stores.** The node writes a time in the file before it allows a first store, and a confirming call copies it. A flag would lose a store that came during the sync.
  A node that is shown an open ledger and has no account takes the stores for lost. That one rule covers a restart, a move to another node after the first has died,
  and the bound of 16,384 accounts without a handle. If no member can give the node the file, a mapping counts as stores until a detach, as a rank's does.
- **The account** (`calls/families`) is one restore and one interval. They are noted when the page is saved, under its shard's lease. At the fault, the node may not have heard of an earlier restore,
  and would fence for it. A store of the value that was there counts.
- A sync passes over stranded pages that no member has used. The earlier attempt at that failed only for want of a name that outlasts `exec`.
- Outside a job, a detach unmaps first and saves afterwards. With the mapping in place, the pause guard stopped any detach that waited a third of a lease for a stalled node, whatever its timeout.

## Wrong guesses

- At first every child stayed a member through its `exec`. A driver that is attached and starts tools by `fork` and `exec` then had them refused on other nodes, which closed no wrong answer. Now only a child that has attached or stored stays, or a rank's.
- "Has mapped" looked enough for the flag, and needs no help from the node. But it fences a parent after a node's restart although its workers had synced.
- The node kept the file only for processes that had stored. A parent that closed its descriptors and called `exec` then confirmed its child's undone store, on the same node.
- Any fence counted as telling the family of a loss. But it kills a child that maps, and a parent between two programs then confirmed its own undone store.
  Nor is it enough that a fenced handle lives on: random walks over fork, exec, close, restores and restarts found a parent whose next call was a detach, which saw nothing to answer for.
  So the library settles a loss as it does a success, when a call returns it. Until then `fdsm_map` gives `FDSM_FENCED`, or each new worker would be killed at its first sync.
- Telling one member was thought to tell all. But then a process between two programs got success for its own undone store. Telling those that had stored was not enough either: a parent answers for its workers' stores.
  Now each process is told for itself, which also took the node's notes on who has stored away. A child inherits what its parent was told. A detach from a node that has died fails for a loss that is still to be told.
- The limit alone was thought to be enough of a stake. But a wrapper that closes descriptors may well reset limits too, and its sync on another node then succeeded.
  Lowering the hard limit would make such a script fail, and a System V semaphore with `SEM_UNDO` cannot be taken by the node for a child. The link alone would be lost by a `chroot`, so there are both.

## What it cannot do

A child that was forked before the first attach answers for itself: the library may not have been loaded then. [A worker can ask to join](bugs/library/sync-skips-spawned-worker.md). A restore by any member gives up the stores of all.
A process that closes its descriptors, calls `exec`, resets its limits, has no `/dev/shm` or `/proc` in common with its former self, and goes to another node has nothing left that tells it from a spawned program, and counts as one.
`process_vm_writev` still has to tell a cluster from a running copy, so that question stays, in `client/nameplate`.
