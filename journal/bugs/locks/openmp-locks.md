# OpenMP's locks in the block excluded nobody, or hung

- **Found by:** independent tests of the library.
- **How it showed:** With LLVM's runtime, four ranks counted to 100 instead of 400. With GCC's, loaded after `fdsm_map`,
  they hung.
- **Cause:** LLVM's lock is an index into a table of the process. The library diverted only `omp_set_lock`, to the
  runtime's own test, and only for a runtime that was loaded by then.
- **Fix:** The library serves every lock function on the block with a word of its own, nestable and Fortran ones too,
  for each runtime. It learns of later ones through `__gmon_start__`, which each object calls as it is loaded.
- **Test:** `client_plugins`.
- **Cost:** `fdsm_map` makes the library's symbols global. A runtime that is linked statically is still not served.
