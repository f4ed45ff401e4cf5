# A load that replaced thousands of names left no way back

**Found by** reading the code.

**How it showed.** A `load --replace` of 2,600 names over 2,600 others was killed while it made them. `dump --restore` was then refused, and the old checkpoint was out of reach.

**Cause.** The copy of the old names lay in the directory's free pages, and was left out if the two lists did not fit together.

**Fix.** The copy has 192 control pages of its own, as many as the directory. Control pages come last, so no stored page changes its number.

**Test.** `test_an_image_with_thousands_of_other_names` in `tests/dump/test_whole_loads.py`.

**Cost.** 768 KiB more of address space in each node, which takes memory only when it is used.
