# Hosts that were lost together used up the job's restarts

- **Found by:** The audit, in two runs on a busy machine.
- **How it showed:** A job ended with 137 "after 10 restarts in a row", though only seven faults had struck since its checkpoint. With 42 hosts, one pause of a rack of 14 made seven restarts in 30 s.
- **Cause:** Each launcher watches the next, so neighbours are found lost in turn. An attempt that began in between was lost too, and counted.
- **Fix:** The record keeps the fewest hosts at any loss since the checkpoint. A loss that leaves fewer still is part of the one before. A host that keeps returning sets no new low, so the count stays bounded.
  Counting nodes was tried first, and gave a job on one machine a restart more than it had asked for. `lending.onlookers` caught that.
- **Test:** `Transitions.HostsThatAreFoundLostInTurn*`, which fails without it.
- **Cost:** Two bytes of the job record. The needless attempts are still made.
