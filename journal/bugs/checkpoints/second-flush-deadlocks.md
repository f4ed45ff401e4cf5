# A stream's function ran twice for one checkpoint, and hung

- **Found by:** an independent tester of the fixes to checkpoints.
- **How it showed:** With a rank 24 leases late, a function of `fdsm_keep_stream` that takes a lock waited for ever.
- **Cause:** The flush after a helper's section ran it again, while sections were shut.
- **Fix:** It counts as a function of `fdsm_before_checkpoint` does: it runs once, and its process gets no section meanwhile.
- **Test:** `Sections.test_a_helpers_are_whole_in_the_block_variables_and_files`.
- **Cost:** `helper-awaits-checkpoint` covers such processes too.
