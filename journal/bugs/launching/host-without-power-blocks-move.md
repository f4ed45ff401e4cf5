# A host that had lost power kept its nodes from moving

- **Found by:** The developers.
- **How it showed:** Where file locks do not cross hosts, a requeued job could not start the node of a host that was off, until someone removed `holders`.
- **Cause:** A taker tried to end the holder's lease only if the old port refused connections. A host that is off answers nothing.
- **Fix:** Safety lies in [the lease and the copy](two-allocations-move-one-folder.md). The look at the port only spares a paused holder, whose kernel still accepts connections. So any port that takes none allows the attempt.
- **Test:** `launch.killed_starts`, where a port drops calls without an answer. It failed before.
- **Cost:** A node that is both paused and cut off for 15 s can lose its data to a new allocation, and then ends.
