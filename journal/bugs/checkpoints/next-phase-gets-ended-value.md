# A phase got the value of the one before it

- **Found by:** an independent tester of the bindings.
- **How it showed:** Two members protected `u` in turn, and a restart skipped those that were done. From a checkpoint of the first one's last step,
  the second began with the first one's value.
- **Cause:** The restart's call looks like that of a program that goes on with the first member.
- **Fix:** A name that was protected after the restore, changed, saved and ended is refused if it comes again with the same size and other bytes. So a
  run with no failure shows the mistake. Comparing first values at the restart was rejected: many programs set them only at step 0. A job that is
  stopped at that very checkpoint, before any run has passed it, still cannot be told.
  At first this also refused a particle array that is resized in each step, whenever as many came as left. An independent tester found that. So a name
  that has had another size, or a protection that no checkpoint saw, is refused only if it begins with the same first values again.
  Nor does a value count as changed if it was only put back, which had refused state that is packed anew for each checkpoint.
  **The rest has no fix.** One program protects `u`, takes its last checkpoint, ends the protection and exits, and is then extended by `--resume`.
  Another does the same, and its next run is a new member with the same first values. Their calls and bytes are alike in both runs. The first must get
  the saved value, as the manual promises, and the second must not.
- **Test:** `Names.test_a_phase_cannot_take_the_name_of_one_that_was_saved_at_its_end`.
- **Cost:** Such a program needs a name for each phase.
