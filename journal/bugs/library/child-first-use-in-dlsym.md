# A forked child overran a small stack if it first used the block inside `dlsym`

Status: replaced by [fork-maps-the-block.md](../../fork-maps-the-block.md).

- **Found by:** an independent test of the latest fixes.
- **How it showed:** A thread with a stack of 32 KB died of `SIGSEGV` in `dlsym` of a name in the block. 0.2.0 did not.
- **Cause:** A thread that faults in the loader [attaches by itself](child-first-use-in-dlopen.md), and did so on its own stack.
- **Fix:** It switches to a stack of the library's for that.
- **Test:** `client_loading`.
- **Cost:** 1 MB of address space meanwhile.
