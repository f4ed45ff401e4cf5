# Python saved a copy that the program did not have

**Found by** a tester of the library.

**How it showed.** `protect("u", u.ravel())` of an array in Fortran order saved the first values at each checkpoint. After a kill the sum was wrong, with status 0.

**Cause.** The check for dropped arrays skipped any that the program did not hold at the call, to allow state that is packed anew for each checkpoint.

**Fix.** Such an array serves for the next step or checkpoint, and for no restore. That alone left a hole: protected after the restore, it passed one checkpoint in each attempt. So a saved value that comes back in a temporary is refused too. The value may equal the temporary's own, so the binding inverts that for the call.

**Test.** `test_a_copy_that_the_program_never_had_serves_for_one_checkpoint_and_no_restore`.

**Cost.** A program that protects a constant must keep it in a variable. The first protection of a temporary copies it three times.
