# A node that had been starved and cut off was slow to learn what it had lost

- **Found by:** The audit, [three times](../../runs/fault-runs.md). A fence that was due came 2.25 s after the cluster had healed, and the process's call waited until then.
- **How it showed:** In the simulator, such a fence came up to 6.2 s late, if the node ran again shortly before the cut ended. The audit's logs are gone, so that this was their cause is not shown.
- **Cause:** A node that has been held up repeats its questions less often, by up to four leases. It had asked its keepers once during the cut, and waited so long although their first batches said that they had closed its sessions.
- **Fix:** That news is acted on at the usual pace, once for each session that was closed. The longest of 720 simulated runs is now 0.25 s.
- **Test:** `Overload.NodeThatWasStarvedAndCutOff*`, with the planted bug `strain-delays-news`.
- **Cost:** An overloaded node registers sooner after it has lost a lease.
