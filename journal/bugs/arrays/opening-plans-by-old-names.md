# An opening went on by names from before a load

- **Found by:** an independent test of the fix for openings beside restores and loads.
- **How it showed:** An opening waited for another viewer, while `load --replace` or `run --fresh` made the array anew as a plain one. It then declared
  those cells tiled, and nearly all were wrong from then on.
- **Cause:** Its writes were tied to the arrangement at its notice, but it had looked the array up before the wait.
- **Fix:** It begins again unless its own notice is the only change of arrangement since it looked.
- **Test:** `SlowViewers.test_one_that_waited_for_another_viewer_forgets_the_names_from_before_a_load`.
- **Cost:** None.
