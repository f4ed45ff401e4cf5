# Three drained hosts took a run with them

- **Found by:** A study of failures; a tester of the operator's tools showed it.
- **How it showed:** `cluster drain` gave 0 for three hosts. They were switched off together, and the job never made another step.
- **Cause:** A drain moved only ranks. The three were keepers of one shard.
- **Fix:** [A drain moves seats](../../draining-seats.md), and gives 0 only once the other hosts can serve every page.
- **Test:** `launch.drain`: `test_three_keepers_of_a_page_are_drained_and_switched_off_together`; the stories `Drain.*`.
- **Cost:** A drain waits for the copying.
