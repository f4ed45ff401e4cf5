# After `fdsm_map`, a package's own copy of libibverbs or liburing was passed over

- **Found by:** a developer, looking for other effects of the search for OpenMP runtimes.
- **How it showed:** A Python module that brought `libibverbs-1a2b.so.1` crashed in `ibv_reg_mr`.
- **Cause:** `fdsm_map` makes the library global, so later modules are bound to its checks of these calls. A check looked for
  the real function only in `libibverbs.so.1`. It loaded the system's, or with none called a null pointer.
- **Fix:** If no library of the usual name is loaded, the call goes to the loaded object that has the function.
- **Still open:** `two-copies-of-pinning-library`, from an independent tester. A process that has loaded two copies uses one of them for these calls, as if that were global.
  0.2.0 did not. A check cannot go by its return address, which after a tail call is not in the package. Each copy would need checks of its own, as each OpenMP runtime has,
  and later packages would have to be bound to those and not to the exported ones. That was not built.
- **Test:** `client_loading`, also for the open part.
- **Cost:** None.
