# An array that a program created during a load made the load fail, or lost its name

- **Found by:** an independent test of the clients.
- **How it showed:** The program's array took the place that the load was filling. The load failed at its end, and "load it again"
  was refused, since the place had changed. By the code, `--replace` and a load that was taken back removed such a name.
- **Cause:** A load closed the block's pages to others, but not the directory.
- **Fix:** Outside a job, a new name is refused during a load or an erasure. Its claim depends on the arrangement, which a load
  raises, so a paused creator cannot strike later. A load of a new array checks the names again once it has closed the block, and if one
  is new it opens the block and says so.
- **Test:** `test_a_program_creates_no_array_during_a_load`, and the test after it.
- **Cost:** Outside a job, two more round trips to create an array, and one more to find it that way.
