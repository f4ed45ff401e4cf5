# A Fortran `get` that fails undoes other ranks' stores

Status: replaced by [fortran-arguments-are-never-copied.md](../../fortran-arguments-are-never-copied.md): calls that store take no copy, and refuse components.

- **Found by:** An independent test of the fixes to the bindings.
- **How it showed:** One rank's `get` of an array that does not exist, into a strided section of the block, undid another rank's synced
  stores there. 0.2.0 did so too.
- **Cause:** The compiler copies the section for the call, and copies it back whatever the outcome.
- **Fix:** None was found. [Each other way to declare the argument](fortran-ways-to-declare-an-argument.md) refuses or misplaces a form that `get` takes now.
- **Test:** `test_fortran_components.py`, expected to fail.
- **Cost:** None.
