# Detaching a handle whose node had died saved nothing, and succeeded

- **Found by:** an independent test of the library and the bindings.
- **How it showed:** A process mapped the block through one node, stored, and detached a handle whose own node had died. That gave
  `FDSM_OK`. The mapping's node then died, and the store was gone.
- **Cause:** The sync was left out if the handle's link was down, although the stores need only the mapping's.
- **Fix:** Such a detach syncs through the mapping's link, and returns that result.
- **Test:** `Handles.OneWhoseNodeHasDiedStillSavesTheStoresWhenItIsDetached`.
- **Cost:** None.
