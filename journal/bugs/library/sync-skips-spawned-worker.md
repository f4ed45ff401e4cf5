# A sync did not answer for a spawned worker

**Found by** an independent tester of the library. It was on record as a limit.

**How it showed.** A worker of Python's `forkserver` filled an array and exited. Another process's restore undid that, and the parent's sync succeeded. With `fork` it was fenced.

**Cause.** Only `fork` passed the family's file on.

**Fix.** After `fdsm_serve_parent`, an attach takes the file from the parent's descriptors in `/proc`. Python calls that in every child of `multiprocessing`, also one that was forked before its parent attached.
The worker joins only a family that is attached to its node alone, and leaves it at its detach. So pools that spread over nodes go on working.

Joining every spawned program was rejected: a member's restore gives up its family's stores, so a tool that restores would no longer fence its caller. A variable in the environment would miss a fork server that is older than the attach.

**What a tester of the fix found.** To get past a fork server, it looked through all forebears that ran the same executable. So the worker of a separate Python tool joined that tool's caller. Python now names the last forebear to ask. A worker that had once forked also stayed bound for good, and not just while it had children.

**Test.** `bindings.multiprocessing`.

**Cost.** A worker that stays attached to its parent's node is bound to that node, as a forked one is. A worker on another node, or of a parent that is not attached, still answers for itself.
