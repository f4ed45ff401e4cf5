# A process's view showed other cells once they had moved, and its stores hit them

**Found by** independent tests of the clients, and a review of [the earlier fix](viewer-tile-after-recut.md).

**How it showed.** A process outside any job kept a plain array while a job tiled it, or a tile while a restore or a load changed the cut.

**Cause.** Nothing stood between such a pointer and the pages.

**Fix.** The library tells its node of each view, with the era's [arrangement](puts-wait-for-each-other.md). When that rises, the node takes the view's
pages from the process before it acts on anything else. At the next fault there, a thread of the library looks where the cells lie, and has the view
opened again or ends the process. Refusing the job's opening was rejected: a script that fills an array, runs the job and gets the result would have failed.

**Test.** `StaleViews` in tests/arrays/test_recuts.py.

**Cost.** Such a process has one more thread. After a load or a rearrangement of any array, and with a tiled one after a restore, its node copies each page that it had mapped
in its views, and its next access needs the first shard.
