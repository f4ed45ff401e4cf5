# Flushing streams that the program has not named

Status: current.

A `FILE` was flushed by every checkpoint. A `std::ofstream`, a Python file that was not kept, and any unit of a compiler other than
gfortran were not. A restart then lost lines from *before* its checkpoint, with status 0: flang's log had steps 21 to 40 of 40.

## C++

libstdc++ has no list of its file buffers.

| Option | Outcome |
| --- | --- |
| Take away their buffers, and write through the `FILE` that each has | Has a lock, so threads would be safe. But it needs six hooks on the path of each write, and a child's `exit` would write its parent's lines again |
| List them from constructor to destructor | A destructor in an object that has no gates yet leaves a dangling pointer |
| **List them from open to close, and follow moves** | Chosen. Both calls are made inside libstdc++. A move that passes no gate is noticed, and refuses the checkpoint |

They have no lock, so one that holds output beside another thread is refused, as other such buffers are.
A static libstdc++ calls itself with no table between, and clang may inline libc++'s buffer. The second of these options has [since been built](bugs/output/ungated-cxx-stream.md).

| For those | Why not |
| --- | --- |
| Refuse | A static `std::ofstream` that holds a line has called only `fopen64`, as has a C program with an empty `FILE`, and one that ends each line with `std::endl` is sound too. The line is in memory that no call names |
| Find the buffer in the registers at `fopen` | Argued. It serves until the stream is moved, and an inlined libc++ has no register for a global stream |
| `--wrap` in the link flags, as for libatomic | Argued. The wrapper needs the program's own copy of the function, so it must be linked into each program, in C too. A bare `-lfdsm` and libc++ would stay unseen |

## Python

The search that served kept files now serves every regular file that is open for writing. It runs only if there is one.
Python cannot tell whether a text file holds output, so files are flushed before a `fork`, or a child's checkpoint would write its parent's lines.
Compressors of files that are not kept are left alone: a kill leaves their stream unfinished anyway, and their flush is not safe beside a thread.

## Fortran

The binding is built by the program's own compiler, so it has the function `fdsm_flush_units`, which the library finds as it finds a runtime.
Registering it through `fdsm_keep_stream` would have missed units that are not kept, and through `fdsm_before_checkpoint` it would have run before
the program's own functions. Standard Fortran cannot list units, so it asks for numbers up to 9999, and for each open file by its whole and its relative path.

Such runtimes append at the end that they last saw, as NFS does. So a second rank's `keep_file` is refused. Only flang 22 was tried.
