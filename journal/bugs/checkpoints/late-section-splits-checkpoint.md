# A helper's section was in a checkpoint's block, and not in its variables

- **Found by:** an independent tester of the core.
- **How it showed:** A rank came 24 leases late, so another's helper thread was let into its sections. After a restart the block had 15 items taken,
  and a protected variable 14 done.
- **Cause:** Functions, flushes and copies all came before the wait for sections, which was made for other processes' only.
- **Fix:** A node notes when it lets a caller's own section in, and now does that only if one is waiting. Once none is left, all ranks flush and copy
  again while new ones stay out. At first they also ran their functions again. A second tester showed one that then waited for a mutex of the helper,
  and one whose barrier was refused. Both work on 0.3.0. So a process with functions gets no section during its call, as there. That leaves the known
  issue `helper-awaits-checkpoint`, but [not for Python's own](pythons-flush-keeps-helper-out.md).
- **Test:** `Sections.test_a_helpers_are_whole_in_the_block_variables_and_files`, `Gathering.ItIsNotIfTheProcessHasRunFunctionsForTheCall`.
- **Cost:** In that case only, the block is cut twice.
