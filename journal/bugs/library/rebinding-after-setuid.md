# After `setuid`, a mutex in the block excluded nobody

- **Found by:** an independent test of the library.
- **How it showed:** A Python program dropped root and attached. Its sections overlapped with other programs', and
  `numpy.save` of a view failed.
- **Cause:** Such a process may not open `/proc/self/mem`, through which the library rebinds libc's calls. Only the
  guard was told of the failure.
- **Fix:** The library falls back to `mprotect` and a store. If that is forbidden too, `fdsm_map` fails and names
  `LD_PRELOAD`.
- **Test:** `client_plugins`.
- **Cost:** None.
