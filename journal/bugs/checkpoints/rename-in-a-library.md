# A variable that was renamed outside the program's own file started over

- **Found by:** the developers.
- **How it showed:** A name was changed in a shared library or a Python module, or outside a job, or after 0.3.0 had saved it. The variable, protected
  after the restore, ran on from its first values with only a notice.
- **Cause:** A build was known by the job's digest of its program file.
- **Fix:** Each rank's table lists digests of its loaded objects and its own Python modules. A part that both lists have, with another digest, makes a
  new edition. One digest over all was rejected, since plugins and late imports differ between attempts of one program. A value of 0.3.0 is in doubt
  until the first checkpoint lists the parts. Only a value of the same size counts now: with more changes seen, the wider rule refused the manual's
  way to add a variable. **A name that comes from the program's input cannot be told.** A run that protects `u1` and ends, and a next that protects
  `u2`, are also what a program with a name for each phase does when it is extended by an argument. The manual asks for just that.
- **Test:** `Names.test_nor_does_one_in_a_module_outside_a_job`, `Names.test_nor_one_in_a_library`,
  `Released.test_one_that_is_renamed_does_not_start_over`.
- **Cost:** One more entry in each rank's table, of 8 bytes a part. A program with a name for each phase that is rebuilt or upgraded exactly between
  two phases is refused, and told what to do.
