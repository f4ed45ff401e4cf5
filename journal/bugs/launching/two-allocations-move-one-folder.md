# Two allocations both moved one folder

- **Found by:** An independent tester of the launcher. The data stayed right in five races.
- **How it showed:** Two allocations started at once on a shared folder, and the second moved the cluster away from the first.
- **Cause:** A move asked only whether nodes run. Between a command's look at the description and its nodes' start, nothing showed that it was there.
  Where locks reach all hosts, the two then divided the nodes. Where they do not, both could open the same logs.
- **Fix:** Every command that lists hosts claims the folder before it trusts the description, whether it moves the cluster or not (`launch/folder_claim`).
  It holds a shared lock, which a move needs alone, and links a notice with its move's number into place. Another allocation waits 10 s for that notice to go, and then asks the nodes again.
  A notice that never expires was set aside: after a time limit, the folder would not open without a person.
- **Test:** `launch.moves`, `test_a_second_allocation_is_refused_before_the_first_has_started_a_node` and the next.
- **Cost:** A move after a kill waits 10 s. Where locks do not reach other hosts, an allocation that takes longer than that to start its nodes cannot be told from one that was killed.
