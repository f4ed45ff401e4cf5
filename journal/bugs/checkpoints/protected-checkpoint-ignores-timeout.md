# A checkpoint with a protected variable ignored its timeout

- **Found by:** an independent tester of checkpoints and timeouts.
- **How it showed:** Outside a job, with three keepers paused, a call with a timeout of 0.3 s had not returned in 8 s.
- **Cause:** Copying began by reading the directory, with no limit.
- **Fix:** That read is now made under the timeout first. The fix is partial: a fault cannot time out, and nor can taking room. So a stall that the
  read does not show still holds the call, as `copy-ignores-timeout`.
- **Test:** `Alone.test_a_checkpoint_with_a_variable_times_out`, which marks the rest as a known issue.
- **Cost:** One more read of the directory.

Two ways to fix the rest were considered, and not built. A thread that goes on copying would read the variable after the call has returned, when the
program may free it. Explicit writes can time out, but leave a copy that disagrees with its table, and each saves all that a rank has lent.
Any copy that can be given up leaves such a half, which the next program would take for a stray store. Only a second copy of each variable avoids that, at twice the room.
