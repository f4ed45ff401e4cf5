# MPI's collectives zeroed cells that they leave alone

**Found by** a tester of the library.

**How it showed.** The halo of an `MPI_PROC_NULL` neighbour in a distributed graph, and the rest of a buffer with a larger count than `MPI_Scatterv` sent, became 0.

**Cause.** The whole count was copied from fresh memory.

**Fix.** Unless a status gives the length, or the call is a reduction, the landing must find out how much MPI has filled. To store it whole, as loaded, would undo a neighbour's stores.

The first fix loaded the buffer, and stored up to the last byte that had changed. That was wrong for a root that clears a shared array and then sends what it held before, as a review of the fix showed.
Predefined elements of 8 bytes or more now begin as a random mark, and are stored up to the last that differs: wrong by a chance of one in 2^64. That needs no load and no second copy.
For narrower ones that chance would be too large, so they are loaded and compared. An unchanged end is left alone. If the block has changed there meanwhile, either value may be right, and the process ends with the reason.

**Test.** `leave_what_a_scatter_does_not_fill`, `leave_a_store_beyond_a_scatter` and `receive_after_a_store` in `tests/client/mpi_receiver.c`, and `test_the_cell_of_a_null_neighbour_is_left_alone`.

**Cost.** For narrow or derived elements, a second copy of the buffer and a load of it. Two ranks of Open MPI 4.1 each received doubles into pages that they held.
These are the least and greatest of three medians, in µs, on a busy machine. Only the first column differs by more than the noise.

| into the block | 16 B | 64 KB | 8 MB |
| --- | --- | --- | --- |
| `MPI_Allgather`, before | 10 to 14 | 61 to 152 | 6,100 to 9,200 |
| Loaded and compared, in another turn | 0.9 to 1.0 | 46 to 61 | 7,600 to 8,500 |
| With the mark | 0.7 to 1.1 | 54 to 119 | 6,100 to 13,900 |
| `MPI_Allreduce`, before | 9 to 11 | 106 to 182 | 12,300 to 14,700 |
| After | 1.1 to 1.9 | 64 to 229 | 9,300 to 11,700 |
| `MPI_Allgather` into ordinary memory | 0.3 to 0.7 | 7 to 20 | 1,200 to 3,200 |

Small calls gain from [having no mapping](mpi-landings-too-large.md). Loaded pages that another node holds fault twice, for the load and for the store; that was not timed.
