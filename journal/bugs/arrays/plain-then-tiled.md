# A job that tiled a plain array could not restart

**Found by** independent tests of the bindings and of the clients.

**How it showed.** After a restore the array was refused as tiled. An outsider's refused opening had the same effect, and took the job's room.

**Cause.** It counted as tiled once its annex had a name, and names outlive a restore. The annex was made before the opening was checked.

**Fix.** The heading decides. A rank may ask ahead of its restore, since [the block is put back first](restart-reads-tiles-as-plain.md). An opening makes every check, and plans all its room, before it adds a name.

**Test.** `Restarts` and `test_a_refused_outsider_takes_no_name` in tests/arrays/test_recuts.py.

**Cost.** None.
