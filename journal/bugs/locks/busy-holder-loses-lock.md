# A reset took locks from live holders on busy nodes

**Found by** an independent test of keepers and disks.

**How it showed.** A keeper of a full 24G block came back. Five of forty locks, held on other nodes, went to waiters with
`FDSM_HOLDER_DIED`, and their holders were fenced.

**Cause.** After a reset a holder had one bare lease to reclaim its lock. Every other timer allows for overload, and the same
resets kept the holder, the steward or the keepers that the holder must register with busy for longer.

**Fix.** The wait grows by the grace of the holder's node and, while that node answers, of any of the shard's keepers. The steward
keeps in touch with the holder's node meanwhile, so that its deputy is asked.

**Test.** `Locks/BusyAfterAReset.LiveHolderKeepsItsLock`, with each of the three starved.

**Cost.** On an overloaded cluster, the lock of a holder that is neither heard nor known to have died passes on up to eight leases later.
