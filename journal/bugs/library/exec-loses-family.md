# A process could shed its family

Status: fixed by [exec-confirms.md](../../exec-confirms.md), which replaces the marks below, but for an `exec` by a raw system call.

**Found by** the project's own review of [families](../../one-family-one-node.md).

**How it showed.** A process stored, closed its descriptors, called `exec`, reset its limits, got another `/dev/shm` and attached to another node. Its sync succeeded although a restore had undone the store.

**Cause.** It had lost both marks of its stake, as it may under a container's wrapper.

**Fix.** A third mark is the interval of `ITIMER_VIRTUAL`, with the timer off. `exec` keeps that, children do not get it, and it needs no file. The node cannot set it for a child, so that does so itself before an `exec`.

**Why no more is possible.** The new node may be of another cluster, so only the process can bring the news. Whatever an ordinary process can put into its own state, it can take out again. One that clears this timer too is like a spawned program. Both histories were run: the same steps after a store that a restore undoes, and after none. Each sync was confirmed, which is right for the second. A mark that the old node kept under the pid was not built, since another namespace hides it as another `/dev/shm` does.

**Test.** `client_detach`, with `exec-loses-family` for the rest.

**Cost.** `getitimer` shows that interval.
