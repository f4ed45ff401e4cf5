# A protection after the restore undid a neighbour's put

- **Found by:** the developers.
- **How it showed:** A model protected its MPI window after `fdsm_restore`. After a restart a quick rank put its edge, and a slow one then put its
  saved halo back over that.
- **Cause:** The call is not collective, so nothing held the quick rank.
- **Fix:** A rank that has put such a value back marks its table, and stays until every rank with a value of that name and step has done so. A meeting
  was rejected: ranks may protect a name at different steps, or in turn. For those the wait ends after 10 s, once for each restore, with a notice. So
  that other programs never pay that, it is made only for shared memory and in programs that call for windows or coarrays. A rank that lacks the name
  does not wait.
  An independent tester showed that wait in a program that only imports mpi4py. So Open MPI is asked whether it has a window, and ranks wait only for
  protections that had begun at the same step.
  Ranks that protected two names in different orders had waited for each other. One now goes on to the name that the other awaits, and waits for both
  there.
- **Test:** `Neighbours.test_nor_does_one_leave_a_later_protection_before_its_namesakes_are_back`, `OneSided.test_one_that_is_protected_after_it`.
- **Cost:** A few milliseconds for each such variable at a restart.
