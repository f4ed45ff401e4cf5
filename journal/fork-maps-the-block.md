# `fork` returns with the block mapped

Status: current.

It replaces the designs in [child-first-use.md](bugs/library/child-first-use.md), [children-crash.md](bugs/library/children-crash.md), [child-first-use-in-malloc.md](bugs/library/child-first-use-in-malloc.md),
[child-first-use-in-dlopen.md](bugs/library/child-first-use-in-dlopen.md), [child-first-use-in-dlsym.md](bugs/library/child-first-use-in-dlsym.md),
[child-handler-during-first-use.md](bugs/library/child-handler-during-first-use.md) and [child-unreadable-mask.md](bugs/library/child-unreadable-mask.md).

## The problem

A child cannot share its parent's mapping, which no userfaultfd or timer would guard there. So it mapped the block in a handler of `SIGSEGV`, at its first use of a pointer.
That handler could run inside `malloc`, `dlopen` or the library itself, and never ran for a system call. Nine calls were wrapped to keep the signal unblocked. Five known issues remained.

## Options

| option | result |
| --- | --- |
| Map at the first use | Free for children that only call `exec`, and cannot be made safe |
| `UFFD_FEATURE_EVENT_FORK` | `EPERM` for an ordinary user |
| **Map in a handler of `pthread_atfork`** | A fork and exit takes 2.5 to 3.5 ms for 0.3 to 0.4, and with one load 2.4 to 3.0 ms for 1.7 to 2.3 (medians of 201, two runs each in turns, on a busy machine). All five issues close |

The last had been rejected because every `system` and `popen` would pay for it. That was wrong: they run no fork handlers, and nor does Python's `subprocess` unless it is given a `preexec_fn`.

## Traps

- **Children close all descriptors.** In a trial, 10 of 10 that did so and waited 0.1 s were killed, as any mapping process is. So the thread that attaches first takes a table of descriptors of its own
  (`CLOSE_RANGE_UNSHARE`), and the link's other threads inherit that. A copy of the program's table would hold its pipes open, so it starts empty. Three things follow:
  that thread rings the node's doorbell for the others, a last message borrows standard error through a pidfd, and the thread that calls `exit` after the program's last has ended stays in the program's table, or buffered output would be lost.
- **A handler may use the block** between the system call and the mapping, so signals are held from before the fork. An unhandled Ctrl-C still works.
- **A stalled node** keeps the child inside `fork`, as it stops the parent. If the node has lost stores meanwhile, the child ends like its parent.
- **An idle child of a rank** would make its node think that the rank computes, and stop spinning for it. It counts only once it has used the block.
- **The socket may be out of reach,** as after `setuid`. The child may only want to call `exec`, so it says so and goes on without the block.

## Cost

A child has threads, so `unshare` of a user namespace fails. One that never uses the block still ends with its node, unless it has called `exec`. Children of `_Fork` and `clone` may not allocate, and have no block.

## A fork beside a starting thread, under AddressSanitizer

A grandchild hung in `fork` in 8 of 8 series of a test. Its parent had forked while one of the library's threads was still starting, which allocates under GCC 12's sanitizer, and that
heap has no fork handler. `LibraryThread::start` now returns only once its thread runs, and 120 of 120 runs passed.

## A loss between a child's attach and its mapping

The child asked whether its node had lost stores when it attached, and the node fences a process only once it maps. A loss between the two reached neither, so a child that was forked
while its node was stalled loaded 0 where its parent had stored 42. `ChildrenOfAStalledNode` showed it in 9 of 192 runs on a busy machine. The child now asks again after mapping, and 240 of 240 passed.

That left a sibling. A child whose node died during the `fork` went on without the block, and could map it by itself once the node was back. If another member had been told of the loss, it then loaded 0
through its parent's pointer: 23 of 36 children did. The question is now a part of a child's first mapping, whenever that comes.
