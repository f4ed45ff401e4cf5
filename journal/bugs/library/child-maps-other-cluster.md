# A child that mapped another cluster turned its parent's pointers to it

- **Found by:** an independent test of the library and the bindings.
- **How it showed:** A pool's worker attached to a second cluster, and copied its parent's view into an array there. It
  copied the second cluster's own bytes, and its stores to the view overwrote an unrelated array. Status 0.
- **Cause:** The child gave up the inherited addresses to any handle that asked to map.
- **Fix:** It refuses to map another cluster, as its parent would. Any node of the same cluster will do.
- **Test:** `Children.CannotMapAnotherClusterOverTheirParentsPointers`.
- **Cost:** A child that would never have used its parent's pointers is refused too, since nothing tells the two apart.
