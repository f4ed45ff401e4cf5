# A new handle put the last checkpoint's value over a live variable

- **Found by:** an independent tester of the clients.
- **How it showed:** A routine attached, protected, took a checkpoint and detached at each call. From its second call on the variable lost the steps
  between: 55 for 5050, with no fault. A forked child that took the checkpoints did the same.
- **Cause:** A rank's restore outlasts its handles, and each protection after it put back whatever the table had.
- **Fix:** At first it guessed. A variable's history outlasts its handle until the next restore, and goes to a child. Bytes that are its first values, or those of its last
  copy, get the saved value as before. Other bytes at the same address are the live variable. At another address they are refused.
  A second tester broke both guesses, with a work buffer that members share and with an index that comes back to zero. So only a name that was
  protected before the restore is now taken for live, and always. Any other is refused unless it has its first or saved values.
  Zeros pass for first values, since that refused a later stage which reads the saved value into a new array.
  A child whose variable is as its parent last had it, while another child has saved other values, may be stale or have come back to them. That is
  refused.
  **All that was undone, since each guess changed some right program.** One refusal is left: of a name that was protected before the restore, at the
  same address, with neither its first nor its saved values. The manual asks for first values before such a call. The rest is the known issue `new-
  handle-rolls-back`.
  A third tester showed it refusing a new buffer at the old address, so memory that has been freed, or is blank, is let off.
- **Test:** `Variables.test_a_new_handle_or_a_child_does_not_roll_a_live_variable_back`.
- **Cost:** Two digests of the variable in such a call.
