# MPI receives through a copy, and no GPU registers the block

Status: current.

## The problem

A device's store to a pinned page [passes no page table](bugs/library/pinned-buffer.md), so it is lost if the page has left the node. That was known for a program's raw system calls.
But a GPU's driver, XPMEM, KNEM and some network cards pin by `ioctl`, behind an ordinary `cudaHostRegister` or `MPI_Recv`. No pin can be found afterwards, so those calls are the only place to act.

## MPI

| option | result |
| --- | --- |
| Refuse a receive into the block | Argued. It would stop programs that work on every transport that copies |
| Turn single copies off through the environment | Argued. Each MPI and network has its own variables, and private buffers would be slower too |
| Receive as `MPI_PACKED` | Argued. It serves for messages, but not for reductions, and its counts end at 2 GB |
| Copy the buffer's whole span in, and back | Wrong: the gaps of a column's datatype are other ranks' cells |
| **Ordinary memory with the buffer's layout** | Chosen. A call gets another address and nothing else, so one table serves all. Only the datatype's own bytes are copied back, by `MPI_Pack` and `MPI_Unpack`, and only as many as the status reports |

The library rebinds the `PMPI_` names when the block is mapped, which also catches Fortran and profilers. A nonblocking receive is delivered by the wait or test that reports it.
Requests that are complete from the start share one handle, so those are delivered at once. A receive that is freed while under way has no such moment, and ends the process.

| call | rule |
| --- | --- |
| A window | Refused. Other ranks reach it at any time, so no copy can stand for it. It did work where MPI uses `process_vm_writev`, but a program cannot tell which transport it will get |
| `MPI_Get`, and the calls that fetch | Delivered by the fence, unlock or flush that covers their target. One with a request is flushed at once, since a wait and a flush may each complete it |
| Reads of files, and `MPI_Isendrecv` | Their status need not tell how much has come. See [what is stored](bugs/library/mpi-stores-what-it-has-not-received.md) |
| Neighbourhood collectives | The parts of missing neighbours are left out, since their places may lie outside the array |
| Persistent collectives | The copy is loaded at each start |
| Partitions | None has arrived until all have. Delivering one by one would need a state for each |

Another seed on MPICH showed that a long broadcast also receives into its root's buffer. The root now sends from a copy.

A wrong guess: every new request was asked for its status at once, to find those that share a handle. On MPICH 5.0 that broke a later `MPI_Test` of a file's request, in three runs of four, so files' requests are not asked.

The test draws counts and datatypes for each call and each kind of wait, and compares the block with ordinary memory. Its own `process_vm_readv` stands for the device, and fails if it is given the block.
It runs on Open MPI 4.1, and on MPICH 5.0 with both its ABIs. Only the latter reaches the large counts, `MPI_Isendrecv` and partitions. No real XPMEM, KNEM or network card was at hand.

## GPUs

A static CUDA runtime gets the driver's functions from `dlsym` and `cuGetProcAddress`, and keeps them. Rebinding at `fdsm_map` would be too late. So the library rebinds a driver as it is loaded, and also changes what the driver's own lookups give.
An address that was kept before the library itself was loaded still leads to the driver. All this was tried on a mock driver, and on no real one.
