# A process counted as told of a loss that its program never saw

- **Found by:** `client_drawn_families`, in 5 of 18 runs of one tree, after the three bugs that it was written for had been fixed.
- **How it showed:** A family was fenced while a member was inside `fdsm_attach`. That member's next handle was not fenced, and its sync gave `FDSM_OK`.
- **Cause:** Any fenced request marked the process as told. The attach makes one whose failure it passes over, or reports as `FDSM_UNAVAILABLE`.
- **Fix:** A process is told when a function of the C API returns `FDSM_FENCED`. See [who-is-told.md](../../who-is-told.md).
- **Test:** `client_families`, which holds the member between two requests of its attach.
- **Cost:** None.
