# An exec confirms its family's stores, or ends the process

Status: current. It replaces the stakes of [one-family-one-node.md](one-family-one-node.md).

## The problem

A process stored, closed its descriptors, called `exec` and attached to another node. Its sync succeeded, although a restore had undone the store.
So a process with unconfirmed stores carried a mark in its soft `RLIMIT_LOCKS`. A wrapper reset that, so a link in `/dev/shm` was added. A container hid that, so the interval of `ITIMER_VIRTUAL` was [added](bugs/library/exec-loses-family.md). A test then cleared all three.

## Options

| option | result |
| --- | --- |
| A fourth mark | Whatever a process can put into its own state, it can take out again |
| Fail the `exec` with an errno | Most callers print it and exit, or try the next folder of `PATH`. The loss would read as a missing program |
| **Leave nothing to carry** | Chosen. The `exec` syncs first, and ends the process if that fails. The three marks and their 170 lines go, and the library no longer touches a limit, a timer or `/dev/shm` |

## The design

- Only a process that answers for stores waits: one that has attached or stored, in a family with something unconfirmed. A child that is forked only to run a command goes straight on, even in a rank. Its node says in the channel whether it has stored.
- A process that maps the block syncs through that link, which is safe in a signal handler: the request is encoded ahead, and its 4 KiB caller is kept off the stack. Any other opens a link for the purpose, which allocates, and so hangs in a handler that has interrupted `malloc`. It may have closed its descriptors or failed to detach, and another thread may be freeing its handles.
- Other threads may store during the sync. Those stores race with the `exec`, which kills their threads, so nothing was promised for them.
- The family's descriptor and the node's copy of it stay. So the next program still answers for what relatives store later.

## What it costs

An `exec` with unconfirmed stores takes a sync, and waits while its node is stalled. A process that would have been fenced in its next program is now ended before it.
A process that maps the block, has unconfirmed stores and closes the library's descriptors is ended at its `exec`. Before, that was a race with the library's next look at them.

An `exec` in a program's own machine code is not seen. The descriptor still covers it, and so does the node. With the descriptors closed and another node, the marks covered it, and now nothing does.
