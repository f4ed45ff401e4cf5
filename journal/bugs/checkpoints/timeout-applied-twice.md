# The handle's timeout was applied again inside steps that must not be left half done

- **Found by:** an independent tester of checkpoints and timeouts.
- **How it showed:** With a protected variable, a restore timed out after it was done, and its repeat was a second one. A timed-out `fdsm_protect`
  kept its room. A timed-out copy refused all later checkpoints.
- **Cause:** The reserve uses the C API, and each of those calls read the handle's timeout.
- **Fix:** `Attachment::timeout` gives none inside another call.
- **Test:** `InAJob.test_a_restore_that_is_repeated_is_the_same_one`, `Alone.test_a_timeout_leaves_no_copy_half_made_and_no_room_taken`.
- **Cost:** None.
