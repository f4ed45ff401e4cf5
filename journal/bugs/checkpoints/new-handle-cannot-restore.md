# A new handle was refused before its restore

- **Found by:** the developers, in a review of the refusals.
- **How it showed:** A rank detached, attached again, protected its changed variable and restored, as on 0.3.0. The protection was refused.
- **Cause:** The check for a live variable ran at once, though a restore would have put the value back in any case.
- **Fix:** The call puts the value back, and notes what it has undone. A restore clears that. A step, a checkpoint, a detach or an exit that comes
  first fails. So does an exit with a renamed variable, which had passed if it came with no step or detach.
- **Test:** `Variables.test_unless_the_program_goes_on_to_restore`.
- **Cost:** None.
