# A checkpoint first flushes the process's output

Status: current.

## The problem

A restart kills healthy ranks with their buffers, and never repeats the steps before its checkpoint. With one node killed half way, a job ended with status 0 and
20 of its 40 printed lines, or 20 of its 40 NetCDF records.

## Options

| option | result |
| --- | --- |
| Tell users to flush | The default stays wrong, and silently |
| End healthy ranks gently, so that they flush | The rank that died loses its output all the same |
| `fflush(NULL)`, and gfortran's `flush()` | Both lock every stream, so they hang beside a thread that reads standard input. The second also hangs inside an I/O statement, and leaves out every `NEWUNIT` |
| Weak references to each runtime's flush | They miss whatever is loaded later or with `RTLD_LOCAL`, as all of Python's packages are |
| **Find each runtime among the loaded objects, and flush each stream that has output** | Chosen. The search is repeated only after a load. Weak references remain, to make a program export a NetCDF or HDF5 that is linked in |
| `fsync` as well | Not done: it would add a disk's or a file server's time to each checkpoint. A function given to `fdsm_before_checkpoint` can |

With nothing buffered, a flush takes 1 µs, or about 30 µs once libgfortran is loaded, most of it to ask for each possible `NEWUNIT`. The search for asynchronous units adds 5 to 8 µs for each open file. The smallest checkpoint beside it, of one rank on nodes that keep pages in memory, took 264 µs.

## What failed

- `nc_inq_format_extended` does not say that a new file is writable. `nc_set_fill` with a bad mode does, and changes nothing.
- `nc_sync` takes a NetCDF-4 file out of define mode, after which the program's own `nc_enddef` fails. Flushing such files through HDF5 alone lost their latest attributes, and variables that had no data yet. `nc_enddef` tells which mode a file was in, and `nc_redef` puts it back.
  That would break a definition that another thread is half way through, so the gates note who defines, and sync before `nc_redef`.
- A program with HDF5 linked in lacks `H5Iget_file_id`, so files are told apart by name.
- gfortran keeps an internal unit in its table with no stream. `flush` of that number crashes, and so does `inquire` of its name. The library therefore looks at the unit's first two fields
  while an empty `inquire` has it locked.
- Python's `flush` runs signal handlers. What they raise is handed back through a pending call, or a Ctrl-C would be swallowed.

A checkpoint that goes on after a timeout runs no function again: the rank's stores are held back by then, so one that stored would wait for the checkpoint.

## Other threads

NetCDF is not thread-safe, and a model may write its history on a thread of its own. The first version only said so in the manual. A test with such a thread then failed at once, where it had run before.

| option | verdict |
| --- | --- |
| Stop the other threads by a signal | Gives healthy programs `EINTR`, and can stop one inside `malloc` |
| Flush only if no other thread has used the library | Loses the records of programs that write from an OpenMP `single` |
| **Rebind other objects' calls of `nc_` and `H5` functions to gates** | Chosen. Each call holds a read lock, and the flush the write lock |

The gates stand from the library's start, and each load, restore and checkpoint renews them. A fork must not, since another thread may hold the loader. A gate on every write to a C++ stream would slow all programs, so `sync_with_stdio(false)` is made to do nothing, and the streams keep `stdio`'s locks.

A library that is linked in has no calls to rebind, and nothing shows from outside whether a thread is in it: a stripped program does not even say where its code lies. Gates in NetCDF's dispatch tables would miss the ends of `nc_create`
and `nc_close`, and HDF5 has no such table. So beside other threads of the program's own the checkpoint is refused, until `FDSM_FLUSH` says what is meant. MPI's helpers and an idle OpenMP team do not count.

## What a flush broke

Each of these programs ran well with no flush.

| program | what happened | now |
| --- | --- | --- |
| Asynchronous Fortran writes | 60,476 wrong words in a file, with status 0: the runtime's thread works without the unit's lock | The flush takes that lock, and asks until nothing is pending. A `WAIT` would take the program's errors from it |
| A forked child takes a checkpoint | It wrote old metadata over its parent's HDF5 file | A file that came through the fork is flushed if a gate has seen the child write to it. Otherwise see [below](#inherited-files) |
| Four threads, each writing a `FILE` | No pass found all free at once | Each is flushed once, and after 20 passes it is queued for |
| h5py on a Python object, in another thread | The flush needed the interpreter's lock, whose holder stood at a gate | A file whose driver has no handle is left alone |
| Parallel HDF5, and one process takes the checkpoint | `H5Fflush` waited for the others | Only if all of MPI's processes are ranks, as in every job, or nobody shares the file. HDF5 has no flush for one sharer. Asking for the file's driver is itself collective |
| `\| head` | `SIGPIPE` in the middle of the run | The signal is blocked, and discarded |
| A full pipe, with a signal or `O_NONBLOCK` | glibc dropped the buffer | Handlers wait, and so does the flush, for room |

## Inherited files

A file that no gate had seen the child write to was taken for the parent's, and left alone. So writes through `dlsym`, ctypes or a library that had just been loaded were missing after a checkpoint.

| option | verdict |
| --- | --- |
| Ask which files the parent has open | It fails once the parent has closed them |
| Flush if the file has not changed since the fork | The parent may write to it during the flush |
| Put the gates into the library's symbol table too | A pointer that was taken earlier still passes none, and nor does a kind of write that the gates do not know |
| **Refuse the checkpoint until `FDSM_FLUSH` says whose the file is** | Chosen. A gate's silence proves nothing, so linked and shared libraries now have one rule |
