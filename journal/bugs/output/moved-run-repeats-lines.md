# A run that an image had moved had steps twice in its log

- **Found by:** A tester of the operator's tools.
- **How it showed:** After `fdsm dump --restore` and `fdsm load` on another cluster, the log was not cut back, with a notice and status 0.
- **Cause:** The new cluster draws a new lineage, so the checkpoint's records passed for another job's.
- **Fix:** If the work that wrote those records had the file last, and this run is no branch, they count as its own.
- **Test:** `output.leaving`.
- **Cost:** None.
