# Sound MPI programs ended, or took 500 MB

**Found by** a tester of the library.

**How it showed.** Without PIE, a datatype with a static and a mapped part ended each rank, although none lay in the block. 100,000 gets of one cell took 517 MB.

**Cause.** The datatype's span covered the block. Each landing had a mapping and a datatype of its own.

**Fix.** If no landing fits, the datatype is taken apart before the process is ended. A landing of under a page lies on the heap, and one with no gaps is plain bytes.

**Test.** `receive_around_the_block` and `get_cells_one_by_one` in `tests/client/mpi_receiver.c`.

**Cost.** None.
