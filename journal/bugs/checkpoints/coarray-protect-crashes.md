# `protect` crashed in a program that was built for coarrays

- **Found by:** an independent tester who ported MPI and coarray models.
- **How it showed:** With `-fcoarray=lib`, every call that takes a `class(*)` array gave SIGSEGV.
- **Cause:** That flag puts a token after the descriptor, which moves the type's methods by a word.
- **Fix:** The binding copies the argument's description, and closes the gap if the word for the length is an address in a loaded object. A second
  build of the module would have left the crash to whoever links the usual one.
- **Test:** `Fortran.test_the_same_when_it_is_built_for_coarrays`.
- **Cost:** A copy of 416 bytes for each look at an argument's type. A scalar string's length is lost on the way in, so that is refused.
