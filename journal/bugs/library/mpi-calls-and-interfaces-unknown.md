# Newer calls of MPI, and its standard ABI, were not served

**Found by** testers of the library and of old findings.

**How it showed.** `MPI_Request_get_status_all` reported a receive that was not in the block yet, and the later wait undid a store. A program on `libmpi_abi` hung in `fdsm_barrier`, and its receives got no copy.

**Cause.** The table lacked three calls of MPI 4.1. An MPI of any other interface was passed over in silence.

**Fix.** The table has them, and the standard ABI is a third interface. A test now lists each call with a request in MPICH 5's header, and found `MPIX_Request_is_complete`, which is served, and the receives of streams, which are refused on the block. An unknown MPI ends the process once it has started, unless it has loaded a known one to pass its calls to.

**Test.** `client_mpich5.*`, and `test_an_mpi_of_an_unknown_interface_is_refused_once_it_is_used`.

**Cost.** A program on an unknown MPI no longer runs, even if it was lucky before.
