# Two OpenMP tasks held one nestable lock in the block

**Found by** an independent tester of the library.

**How it showed.** About 990 of 1,000 tasks got a lock that another task on their thread held.

**Cause.** The lock named its owner by the thread. In OpenMP the owner is a task, and only the runtime knows which one is running.

**Fix.** While a process uses such a lock, one of the runtime's own stands in front of it, and decides whether this is nesting (`interpose/task_locks`).

**What a tester of the fix found.** The runtime's lock stayed held after a restore had freed the one in the block. Each restore now begins new ones.

**Test.** `client_block_objects`.

**Cost.** A lookup in a map for each call on a nestable lock in the block.
