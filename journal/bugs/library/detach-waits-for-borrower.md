# A detach ignored its timeout while another handle's write waited

- **Found by:** an independent test of the library and bindings.
- **How it showed:** One thread wrote to a page whose keepers were down. Detaching the handle that mapped the block, on another node, never returned.
- **Cause:** The write had borrowed that handle's link, which must outlive it. A sync that borrows it, and a write on a lock's link, did the same.
- **Fix:** A write borrows only if its handle cannot open a link of its own. When the lender's detach runs out of time, calls that have borrowed are interrupted.
- **Test:** `Handles.OneThatMapsIsDetachedWhileAnothersWriteWaits`, `Handles.OneThatHasLentItsLinkIsDetachedWithinItsTimeout`.
- **Cost:** A handle that writes beside a mapping opens a second link. An interrupted call gives `FDSM_UNAVAILABLE` or `FDSM_UNKNOWN`, although it has no timeout itself.
