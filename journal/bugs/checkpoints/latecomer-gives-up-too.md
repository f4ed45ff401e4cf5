# One late rank ended the waits for all later names

- **Found by:** an independent tester of the fixes to checkpoints.
- **How it showed:** After one rank was 11 s late for a name, a put to the next name was undone, or a variable with a random seed was refused.
- **Cause:** The latecomer took `gone_ahead` for a value that was not back, and gave up too. And a rank that had given up never waited again.
- **Fix:** That mark means that the value is back. A rank waits again once those that it went ahead of have come.
- **Test:** `Latecomers.test_once_it_has_come_all_wait_for_the_next_name_again`.
- **Cost:** Ranks that take turns for each name may wait 10 s for each, unless [fdsm sees the turns](turns-wait-for-each-name.md).
