# MPI's collectives zeroed cells that they leave alone

**Found by** a tester of the library.

**How it showed.** The halo of an `MPI_PROC_NULL` neighbour in a distributed graph, and the rest of a buffer with a larger count than `MPI_Scatterv` sent, became 0.

**Cause.** The whole count was copied from fresh memory.

**Fix.** Unless a status gives the length, or the call is a reduction, the landing loads the buffer and stores each part up to its last changed byte. To store it whole would undo a neighbour's stores. A pattern in place of the loaded bytes cannot be told from data.

**Test.** `leave_what_a_scatter_does_not_fill` in `tests/client/mpi_receiver.c`, and `test_the_cell_of_a_null_neighbour_is_left_alone`.

**Cost.** A second copy of the buffer, and a load of it.
