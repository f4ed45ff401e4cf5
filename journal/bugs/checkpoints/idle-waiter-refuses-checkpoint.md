# An idle thread beside a long section refused a checkpoint

- **Found by:** an independent tester of the core.
- **How it showed:** A worker computed for 20 leases under a lock, while another of its threads waited for a word. The checkpoint was refused, unlike
  on 0.3.0.
- **Cause:** Any thread's wait was blamed on the process's section.
- **Fix:** A wait says whether its own thread has taken a lock. A section that waits for another thread is `section-awaits-checkpoint`.
- **Test:** `Gathering.ASectionThatWorksIsWaitedFor*`.
- **Cost:** An uncontended mutex for each wait that goes to the node.
