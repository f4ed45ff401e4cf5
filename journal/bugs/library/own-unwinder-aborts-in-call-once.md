# A program with its own unwinder aborted when it threw out of `call_once`

- **Found by:** an independent test of the latest fixes.
- **How it showed:** With `-static-libstdc++ -static-libgcc`, an exception out of `std::call_once` on a flag in the block gave `SIGABRT`. 0.2.0 caught it.
- **Cause:** Since [the library has its own libstdc++](cxx-library-made-global.md), its frames are handled through libgcc_s, whichever unwinder has thrown.
  libgcc_s learns the sizes of registers in its first walk of a stack, and had made none.
- **Fix:** The library has it walk one frame before it calls the program's function.
- **Test:** `client_loading`.
- **Cost:** That walk, once for each flag in the block.
