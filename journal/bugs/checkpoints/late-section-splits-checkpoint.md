# A helper's section was in a checkpoint's block, and not in its variables

- **Found by:** an independent tester of the core.
- **How it showed:** A rank came 24 leases late, so another's helper thread was let into its sections. After a restart the block had 15 items taken,
  and a protected variable 14 done.
- **Cause:** Functions, flushes and copies all came before the wait for sections, which was made for other processes' only.
- **Fix:** A node notes when it lets a caller's own section in, and now does that only if one is waiting. Once none is left, all ranks prepare and
  copy again while new ones stay out. The functions' own locks are let in. Their collective calls cannot be, so those refuse that checkpoint.
- **Test:** `Sections.test_a_helpers_are_whole_in_the_block_variables_files_and_packed_state`.
- **Cost:** In that case only, the functions run twice, and the block is cut twice.
