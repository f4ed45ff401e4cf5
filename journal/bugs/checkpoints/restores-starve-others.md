# A process that restored in a loop starved other nodes' calls

- **Found by:** an independent tester of the keepers.
- **How it showed:** Outside a job, one process restored with pauses of 50 to 180 ms. A read or an atomic on another node waited through all of those,
  for 15 s.
- **Cause:** Every node is told of a closing, and none of the opening. One that asks the record has waited a lease, which each closing begins again.
- **Fix:** A restore finishes any that is under way. If one has just ended, it makes a flush before it closes the block. That tells every node, and
  each answers once the reads, writes and faults that were waiting there have been served, or after half a lease. On six real nodes the slowest write
  fell from 8.2 s, the whole run, to 0.34 s.
- **Test:** `CompetingRestores.*`.
- **Cost:** One more round of messages for a restore within two leases of the last. If a node is away, that takes half a lease.
