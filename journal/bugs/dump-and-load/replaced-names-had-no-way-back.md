# A `load --replace` that was cut short left no way back

**Found by** the project's own review.

**How it showed.** Once the load had begun to remove the old names, `dump --restore` was refused.

**Cause.** The old names were nowhere else.

**Fix.** The load first copies them to the directory's last pages, as free slots, and going back restores them from there. With thousands of names there may be no room, and the load can then only be finished.

**Test.** `CutAnywhere.test_an_image_with_other_names`, which now demands a way back from every cut.

**Cost.** One more write for each 26 names.
