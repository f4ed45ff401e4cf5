# A returning restore made the library forget a lock that had been granted after it

**Found by** an independent test of the core.

**How it showed.** One thread was slow to return from `fdsm_restore`, and another got a lock through a second node. When that node died, the process went on storing beside the next holder.

**Cause.** The library forgot all grants, whenever they had come.

**Fix.** A grant's answer has the number of the last restore before it, and the library forgets only the grants from before the restore. Going by when the call began would have kept those that came during it and were freed.

**Test.** `HandlesOnTwoNodes.KeepALockThatWasGrantedBeforeTheirOwnRestoreReturned`.

**Cost.** None.
