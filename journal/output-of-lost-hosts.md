# Output files when a host is lost, or hosts share one

Status: current.

Tests had killed processes on one kernel. Runs against Linux's NFS server showed three faults that a kill cannot.
The fixes were tested with a mock of that file system, and not again on a real one.

## Appends

Three hosts that appended to one kept log left 20 of 60 lines, with status 0. NFS has no append.

| Option | Outcome |
| --- | --- |
| Refuse once two hosts have *written* | libc's own writes pass no hook, and a file may be closed again by the checkpoint. The lines are gone by then |
| Lock around each write | Needs the same hooks, and locks that cross hosts |
| **Refuse the second host's `fdsm_keep_file`** | Chosen. It comes before any line. It also refuses a program whose ranks all keep a file that one writes |

The first keeper of an attempt is noted in `.NAME.fdsm-host`, under a lock of the cluster. File systems are listed by what
they are known to promise, so a new one is refused. A local disk counts as shared where the kernel's NFS server runs.
That Lustre, GPFS and GFS2 append at the true end was not tried.

Under a prefix no rank names its files, and only those that were open at a checkpoint were checked.

| Option | Outcome |
| --- | --- |
| Lock the file from each opening to its close, or refuse only openings that overlap | Argued. It costs two calls to the server at each opening, and on NFS such a lock shuts out the program's own `flock` |
| Check within the `open` | Logs are opened in signal handlers, where the cluster's lock cannot be taken |
| **List the openings, and check them at the next checkpoint** | Chosen. No checkpoint saves a spoilt log. Each name is checked once, and nothing is listed where appends are safe. Appends after the last checkpoint stay unseen |

## The undo file after a power cut

The check that a file is "as its writer left it" compared lengths, times and samples of the last writes. After a power cut
any of those writes may be missing, and the undo file's head may be older than the file. So a good undo file was thrown out.

Only bytes with no saved piece are sure. Trusting those alone fails for a small file, where every piece is saved: a file that
its user has replaced would be overwritten. So the head now records the writer's boot.

- Under the same kernel the strict check stays. Beyond it, a file is mended only if it is shorter than it was left, and a sure sample agrees.
- Under another, no sure sample may differ. That cannot tell lost writes from a user's later additions, so the bytes that go
  are set aside in `.NAME.fdsm-torn`. A whole copy was rejected, since a history file may fill half its disk.

## HDF5's lock

A silent host keeps its `flock`, so the restart could not open the file, and the job ended.

| Option | Outcome |
| --- | --- |
| Turn locking off in a restart | Would also pass over a viewer, and another job |
| Wait | A frozen process on a live kernel never lets go |
| A note of the holder beside the file | Outlives the lock, so it may name the wrong holder |
| **A lock on one byte, whose place names the cluster and attempt** | Chosen. It lives exactly as long as the `flock`, and takes no file or descriptor |

On NFS and Lustre a `flock` is a lock of all bytes and would swallow that byte, so there the byte stands alone.

My first plan was to pass at once everywhere. That is wrong across kernels: a host that is cut off still has written pages in its cache,
and sends them if it returns within its lease, over the mended file. So on a network file system the restart waits until the server
has dropped the lock, for at most 150 s. That stall stays on purpose. The server's recall of a delegation, which was seen to take 100 s,
cannot be shortened by a client at all.

## A worker that dies with a file open

A checkpoint removed the dead worker's undo file, and so made the half-written file the saved one. The writer's lock on the undo file
tells that it is dead, so the checkpoint is now refused. Mending within the checkpoint was rejected: it would silently drop writes that the
program counts on. An opening for writing does mend it, so a pool that starts its worker again goes on.

What stays is a process that has not loaded the library. Nothing sees its writes. Preloading the library into every child of a rank would
put its hooks into shells and compilers, and still miss static programs. Copying each file at each checkpoint is what a kept prefix does.
