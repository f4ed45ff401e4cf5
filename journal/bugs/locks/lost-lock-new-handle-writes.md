# A process that had lost its lock wrote through a new handle

**Found by** an independent tester of locks and guards.

**How it showed.** A holder's node was paused, and another process took the lock, wrote and unlocked. The first then wrote through a routine that attaches for itself. That was accepted, and replaced the other's confirmed write.

**Cause.** A node fences the handles that exist. New handles started fenced for lost stores, but not for lost locks. A node that has died fences nothing at all.

**Fix.** The library keeps an account of the locks that the process believes it holds (`client/connection/held_locks`). While one of them was taken through a link that is fenced or has lost its node, each new handle starts fenced.
That ends when a call gives `FDSM_FENCED` or says that the node is gone, or the program leaves the section by a detach or its own restore.
At first only `FDSM_FENCED` ended it. That broke programs that attach elsewhere once they have heard that their node is gone.

**Test.** `client_lost_locks`: a pause, a killed node, another's restore, and a mapping. Four of its five cases fail without the fix. The fifth shows that nobody is fenced needlessly.

**Cost.** One entry in a map for each lock that is held.
