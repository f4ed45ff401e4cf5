# MPI's collectives zeroed cells that they leave alone

**Found by** a tester of the library.

**How it showed.** The halo of an `MPI_PROC_NULL` neighbour in a distributed graph, and the rest of a buffer with a larger count than `MPI_Scatterv` sent, became 0.

**Cause.** The whole count was copied from fresh memory.

**Fix.** Unless a status gives the length, or the call is a reduction, the landing loads the buffer and stores each part up to its last changed byte. To store it whole would undo a neighbour's stores. A pattern in place of the loaded bytes cannot be told from data.

**Test.** `leave_what_a_scatter_does_not_fill` in `tests/client/mpi_receiver.c`, and `test_the_cell_of_a_null_neighbour_is_left_alone`.

**Cost.** A second copy of the buffer, and a load of it. Two ranks of Open MPI 4.1 each received into pages that they held. These are the least and greatest of three medians, in µs, on cores that others used a little.

| into the block | 16 B | 64 KB | 8 MB |
| --- | --- | --- | --- |
| `MPI_Allgather`, before | 10.9 to 11.3 | 59 to 70 | 6,000 to 8,000 |
| After | 0.9 to 1.0 | 46 to 61 | 7,600 to 8,500 |
| `MPI_Allreduce`, before | 9.9 to 11.4 | 105 to 121 | 9,200 to 11,800 |
| After | 1.3 to 1.8 | 106 to 161 | 8,800 to 11,800 |
| `MPI_Allgather` into ordinary memory | 0.5 to 0.6 | 12 to 14 | 1,100 to 1,600 |

Small calls gain from [having no mapping](mpi-landings-too-large.md). Pages that another node holds now fault for the load, and again for the store; that was not timed.
