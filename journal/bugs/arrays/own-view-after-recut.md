# A process's own second opening turned its first tile into other cells

Status: replaced by [views-are-released-before-a-recut.md](../../views-are-released-before-a-recut.md).

**Found by** an independent test of the clients.

**How it showed.** A program opened an array again with a wider halo. All cells of its first tile were then wrong.

**Cause.** The cells move within the array's place, so the old pointer and the new one reach the same pages.

**Fix.** Python's earlier `Tile` gives up its `data` and `inner`. A pointer or a NumPy view that the program has kept is still wrong. Page protection cannot tell it from the new
one, since the block has one address. Refusing the opening would break programs that fill a plain array and then tile it, which the manual allows.

**Tried later,** in Python, where the library can tell which views are alive. Refusing the opening while one is also refused `a = block.array(...); a[...] = x; block.tile(...)`.
Turning each array that was handed out into a read-only private copy, with `__setstate__`, left its slices on the block, where they showed other cells: NumPy has no list of them.
A second address for the new tile was not built. The node would need a map of addresses for each process, and a cell's offset would no longer be its distance from the block's start.

**Considered:** refusing only a second cut by a handle that has a tile of the array. No call closes a tile, so that would refuse every program that changes its halo, which 0.2.0's manual allows,
and the pointers to a plain array would still be wrong.

**Test.** `test_a_process_own_earlier_tile_shows_no_other_cells`, whose last check is expected to fail.

**Cost.** None.
