# Reductions ignored a NumPy mask

**Found by** an independent test of the bindings.

**How it showed.** `allreduce` of a masked array added the fill values, and `broadcast` dropped the mask.

**Cause.** Both used only the array's data.

**Fix.** They refuse an array with a masked element.

**Test.** `test_a_mask_is_refused_unless_it_hides_nothing`.

**Cost.** None.
