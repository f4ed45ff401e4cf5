# Python's own functions kept a helper's section out of a checkpoint

- **Found by:** an independent tester of the bindings.
- **How it showed:** A job hung if one rank needed a section of another's helper thread, and that process had protected a variable, kept a file or
  merely imported PyTables.
- **Cause:** The package's flushes and checks counted as the program's functions, which [must not be repeated](late-section-splits-checkpoint.md).
- **Fix:** It declares them by `fdsm_note_repeatable`, and they run again with the library's own flush. For a program's functions
  [no rule is possible](../../programs-that-look-alike.md), and `helper-awaits-checkpoint` stays as the manual of 0.3.0 describes it.
- **Test:** `Helpers.test_pythons_own_functions_keep_no_section_out`.
- **Cost:** One more function in the C API.
