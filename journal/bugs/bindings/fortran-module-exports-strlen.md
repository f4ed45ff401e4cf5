# The Fortran modules took the name `strlen`

- **Found by:** an independent tester of the bindings.
- **How it showed:** A program with a `strlen` of its own no longer compiled with `use fdsm_c`, nor under `-Werror` with `use fdsm`. 0.3.0 compiled it.
- **Cause:** The thread-safe `fdsm_message` needs C's function for its length, and the module declared it under its own name.
- **Fix:** It is declared as `fdsm_strlen`. The modules have gained no other name without that prefix.
- **Test:** `bindings.fortran_own_names`, which does not compile without the fix.
- **Cost:** None.
