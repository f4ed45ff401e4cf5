# A forked child's views of its parent showed other cells once they had moved

- **Found by:** a review of [the fix for old views](views-after-cells-move.md), beside one for forked children.
- **How it showed:** A process outside any job had an array as memory, and forked. A job then tiled the array. The child
  loaded another cell's value through its parent's pointer, with status 0.
- **Cause:** The node knew the views of the parent's handle only.
- **Fix:** The handle that maps the block keeps a list of its views for children. A child tells the node of them before
  it opens its own mapping, leaving out those that it has asked for anew.
- **Test:** `StaleViews.test_a_forked_child_keeps_only_those_of_its_parents_views_that_are_still_good`.
- **Cost:** Such a child makes a request for each view at its first use of the block, and has one more thread.
