# After `fdsm_map`, a package's own copy of libibverbs or liburing was passed over

- **Found by:** looking for other effects of the search for OpenMP runtimes.
- **How it showed:** A Python module that brought `libibverbs-1a2b.so.1` crashed in `ibv_reg_mr`.
- **Cause:** `fdsm_map` makes the library global, so later modules are bound to its checks of these calls. A check looked for
  the real function only in `libibverbs.so.1`. It loaded the system's, or with none called a null pointer.
- **Fix:** If no library of the usual name is loaded, the call goes to the loaded object that has the function.
- **Later:** That served one copy only: see [two-copies-of-pinning-library.md](two-copies-of-pinning-library.md).
- **Test:** `client_loading`.
- **Cost:** None.
