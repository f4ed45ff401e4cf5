# After `fdsm_map`, a module that uses another C++ library crashed

- **Found by:** looking for other effects of the search for OpenMP runtimes.
- **How it showed:** Python loaded a module that was built with libc++, and an exception from `std::async` corrupted the heap.
- **Cause:** `fdsm_map` makes the library global, and the loader does the same for all that it needs. So the module got some
  functions from libstdc++ and the rest from libc++.
- **Fix:** The library holds a hidden copy of what it uses of libstdc++.
- **Test:** `client_loading`.
- **Cost:** The file is 1.5 MB larger, with its debugging information. libgcc_s still becomes global: libc cancels threads
  with it, and a second copy of the unwinder must not handle its frames.
