# A selection from a sent view could not be changed

- **Found by:** An independent tester of the bindings. No release had it.
- **How it showed:** A worker's `wet = part[part > 0]; wet -= 1` was refused, although it changes only a copy.
- **Cause:** NumPy gave the selection the class and the flags of its source.
- **Fix:** Indexing goes through a plain array, and only a read-only result is wrapped again.
- **Test:** `bindings.multiprocessing`, which failed before.
- **Cost:** None.
