# A program with megabytes of thread-local data crashed in `fdsm_map`

- **Found by:** an independent test of the library and bindings.
- **How it showed:** A Fortran program with a `threadprivate` array of 3 MB died of `SIGSEGV` under `ulimit -s unlimited`.
- **Cause:** libc takes thread-local data out of each stack. Where that is more than the usual stack, 2 MB under that limit,
  it leaves about 4 KB, which the guard's thread overran. The small stack for `mlockall` had the same mistake.
- **Fix:** Each thread of the library gets at least 256 KB more than the least that libc asks for.
- **Test:** `client_loading`.
- **Cost:** None.
