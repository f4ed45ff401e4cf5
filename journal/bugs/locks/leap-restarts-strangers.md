# A long leap of one clock still restarted strangers and idle keepers

- **Found by:** A developer, who ran `StoppedClock.OneThatLeapsAhead*` with other seeds. 5 of 40 failed.
- **How it showed:** In the simulator, a host's clock leapt by over half a lease. A node that next heard from it much later started again. So did every keeper that had never had a lease itself.
- **Cause:** The allowance for drift grows with the silence, until the rest of [the leap](peers-clock-leaps.md) passes for a short standstill, about which no witness was asked. And a node has no witness before its first lease.
- **Fix:** A witness is asked whenever the peer's own gaps explain what is missing. A node that has never had a lease has nothing that could be stale, and needs none.
- **Test:** `StoppedClock.NorThoseOfAHost*` and `StoppedClock.NorDoesItRestart*`, each with a planted bug.
- **Cost:** If a short standstill of this node meets a long pause of a peer, that peer's batches are dropped until a witness answers, or for a lease.
