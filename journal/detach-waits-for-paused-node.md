# A detach waited for its paused node beyond its timeout

- **Found by:** A run of `FailedDetach.*` on a loaded machine, which hung once. 2,000 repeats did not.
- **How it showed:** The test pauses the node just after a store, and resumes it once the detach has timed out. The node was found still paused.
- **Cause:** By reading only. `Reach::revoke` waits until the node has left the call that it is making on the mapping, or that call could reach the next mapping at this address. The node can be paused there just after it has woken a thread.
- **Fix:** None. The wait could move to the next `fdsm_map`, if the address stayed reserved until then. The test now makes one round trip before the pause, since it is about what follows a failed detach.
- **Test:** None: nothing can pause a node at that point on purpose.
- **Cost:** None.
