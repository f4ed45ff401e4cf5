# After a scrub and a restart, an acknowledged write read as zeros

**Found by** an independent test of the fixes to disks.

**How it showed.** Two holders of a page lost their disks. The third had found a bad sector in it while no reset could run, and was restarted.

**Cause.** The damaged version was erased at once, and stayed listed only in memory. The restart found a sound log, and the keeper passed for intact.

**Fix.** It is erased only after a record that lists it. A restart before that finds the damage. That record could come before any new copy, so the rule has
since [changed again](passing-fault-erases-page.md).

**Test.** `Rot.ADamagedVersionStaysOnTheDiskUntilARecordListsIt`.

**Cost.** None.
