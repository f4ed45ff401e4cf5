# Three drained hosts took a run with them

- **Found by:** A study of failures; a tester of the operator's tools showed it.
- **How it showed:** `cluster drain` gave 0 for three hosts. They were switched off together, and the job never made another step.
- **Cause:** A drain moved only ranks. The three were keepers of one shard.
- **Fix:** [A drain moves seats](../../draining-seats.md), and gives 0 only once the other hosts can serve every page.
- **Test:** `launch.drain`: `test_three_keepers_of_a_page_are_drained_and_switched_off_together`; the stories `Drain.*`.
- **Then:** A tester of the fix drained a paused host with no job running. That gave 0, and nothing remembered it, so a later drain counted on that host. Such a drain is now refused: `test_with_no_job_the_drains_add_up_until_too_few_hosts_would_be_left`.
- **Cost:** A drain waits for the copying.
