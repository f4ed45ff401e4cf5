# An opening outside a job went on through another's restore or load

- **Found by:** an independent test of the library and the bindings.
- **How it showed:** A process opened a tile with another halo while a second restored, or loaded the array. Both succeeded, and in
  about half the rounds the array then held zeros, other cells or its old values.
- **Cause:** The opening read the cells, and later put them in their new places with plain stores, which nothing could stop. Its
  lock keeps out only other openings.
- **Fix:** Outside a job it uses writes that depend on the arrangement, as a put does, for the cells and the heading. A restore or a
  load makes those fail, and the opening then starts again from what the block holds.
- **Test:** `SlowViewers.test_it_does_not_undo_a_restore`, `test_it_does_not_undo_a_load`.
- **Cost:** Such an opening makes a call for each page. For 128 MB it took 3.3 s against 1.2 to 1.8 s in 0.2.0 (single runs on a busy machine).
