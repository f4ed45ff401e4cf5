# After a cut-short `load --replace`, `load --restore --array` wrote to the wrong place

- **Found by:** an independent test of the operator's tools.
- **How it showed:** It said "loaded", with status 0, and a tiled array at offset 0 gave wrong cells. For any other array it wrote
  over the first one, failed, and left the block closed. `dump --restore --array` said that there was no such array.
- **Cause:** Both looked for the array before they went back, while the old names still lay aside.
- **Fix:** A command that will go back reads the names where they lie. So one that is refused still changes nothing.
- **Test:** the first three of `Names` in `test_whole_loads.py`.
- **Cost:** None.
