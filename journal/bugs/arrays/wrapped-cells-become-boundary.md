# An axis that stopped being periodic kept the wrapped cells as boundary values

- **Found by:** an independent test of the library.
- **How it showed:** One job opened an array as periodic and refreshed it. The next opened it with walls, and found the other end's cells there instead of zeros.
- **Cause:** A new cut takes over the halos beyond the array's ends, and did so whatever they had been for.
- **Fix:** It leaves them out along an axis that no longer wraps. Where the axis still wraps they stay, since a job may resume on other ranks and compute before it refreshes.
- **Test:** `arrays.halos`: `test_wrapped_cells_stay_in_a_new_cut_only_along_axes_that_still_wrap`.
- **Cost:** None.
