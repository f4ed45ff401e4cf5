# What the code assumes of its surroundings

Status: current.

The simulator runs the core. This is a reading of everything else (paging, channel, client, node, storage, job,
launch, dump) against the documents of what it stands on, and against the promises. The documents are Debian 12's:
man-pages 6.03, OpenSSL 3.0.22 and Slurm 22.05.8. Tests ran on Linux 7.3.

## Against the documents

| the code assumes | document | result |
| --- | --- | --- |
| A short `UFFDIO_COPY` or `UFFDIO_CONTINUE` says how far it got; `ESRCH` means the process has gone | ioctl_userfaultfd(2) | Holds. For `UFFDIO_WRITEPROTECT` the page lists no `ESRCH`; kernel commit cb185d5f1ebf adds it |
| `UFFDIO_WRITEPROTECT` fails only if the mapping was tampered with | ioctl_userfaultfd(2) | **Mismatch:** `EAGAIN` means "retry", and ended the process. Now retried, and a test provokes it |
| `UFFDIO_CONTINUE_MODE_WP` | Not in 6.03 | Probed at start, not assumed |
| `F_SEAL_FUTURE_WRITE` spares the node's own mapping; tmpfs has `SEEK_DATA` | fcntl(2), lseek(2) | Holds |
| `MADV_DONTFORK`; timers pass to no child and no `exec`, and count against `ulimit -i` | madvise(2), timer_create(2) | Holds |
| glibc never lets a program block signal 33 | nptl(7) | Holds. The page also reserves it for glibc, so the guard checks the handler that it finds and otherwise uses the kill timer |
| `SA_RESTART` hides the guard's signal | signal(7) | Not from `poll`, sleeps or sockets with timeouts. They see `EINTR`, but only after a lapse |
| `PR_SET_PDEATHSIG` follows the parent *thread* | prctl(2) | Holds: one long-lived thread starts all children |
| A failed `fdatasync` cannot be retried | fsync(2) | Holds: the store fails for good. Without `O_DIRECT`, a restart could still have read unwritten pages from the cache, so it now drops them first. `FailedSync.*` tests the restart; the cache is only argued |
| A synced file can be found again | fsync(2) | **Mismatch:** new folders' own names were never synced. Fixed; `storage.names` |
| 4 KiB alignment suits `O_DIRECT` | open(2) | Not promised. A stricter file system gives `EINVAL`, and the log then goes through the page cache; `folders` |
| `TCP_USER_TIMEOUT` ends a silent connection | tcp(7) | Only once established. Dialling has its own limit. It also ends one whose reader is paused, and the core resends |
| A pre-shared key shows as `SSL_session_reused`; no early data; no partial writes | SSL_CTX_set_psk_client_callback(3), SSL_read_early_data(3), SSL_CTX_set_mode(3) | Holds, all by default |
| `SSL_get_error` describes this session | SSL_get_error(3) | **Mismatch:** the thread's error queue must be empty first. A stray entry broke a good connection. Fixed; `node.tls` |
| One TLS key lasts for a connection | SSL_key_update(3) | **Mismatch:** the application must ask for updates. Keys now change every 2^23 records; `node.tls`. The limit of 2^24.5 is recalled from RFC 8446, which was not at hand |
| `--no-kill` is needed for both job and step; `--kill-on-bad-exit=0`, `--wait=0`; the three variables | sbatch(1), srun(1) | Holds. `srun` returns its tasks' highest status |
| Host ranges keep their first number's width | `scontrol show hostnames`, three patterns | The same rule |
| `--exclusive` gives a job the machine | srun(1) | **Mismatch:** every core, but only the memory asked for. The script now has `--mem=0`, and a node's default limit follows its cgroup; `node.memory` |

## Against the promises

For each row but the last two, the fix was disabled again and the test seen to fail.

| fault | cause and fix | test |
| --- | --- | --- |
| **A restore gave bytes written after the checkpoint**, on 11 of 12 nodes | A node with no rank heard of a checkpoint only by heartbeat, and until then wrote into it. While others may write, a checkpoint now waits for every node, or for a lease. A job that restores pays this once, not at each step | `job.alone` |
| **Barriers did not wait**, and a checkpoint could be skipped, once a rank attached again | Both were counted by handle. They are now counted by rank | `launch.seams` |
| **An outsider's store went through** on a page that a rank on its node had made writable | The core never saw a fault. Each mapping now has its own read-only switch | `paging`, `launch.seams` |
| **A job succeeded with stores lost**, if a rank exited without detaching; `cluster down` lost such stores too | The launcher now has the node save before the rank counts as done. An `atexit` handler would have missed `_exit` | `launch.seams` |
| `FDSM_HOLDER_DIED` was swallowed by a grant whose caller had given up | Such a grant is now cancelled, not released | `Locks.*`, in the simulator only |
| An unlock that returned `FDSM_UNKNOWN` left the lock held | The node now finishes it | `client_calls` |
| A pause killed Python, and its file calls could fail | See below | `client_guard`, `launch.seams` |
| A new member of `View` or `Era` would silently not be stored | Every member is now named, and the bytes are pinned. The format had not drifted | `Entries.*` |
| A folder put back to before its first start skips the wait for old leases | Harmless, so unchanged. That wait matters only in a reset with all five keepers, and one of a tenant's three supporters is not among two such disks | `Durability.*` |

## After `dlopen`

| option | why not, or result |
| --- | --- |
| The kill timer alone | Safe, but 200 of 200 paused programs died ([paging.md](paging.md)) |
| Preloading from `fdsm run` | Covered only programs with Python's name that it started, and reached all their children. Removed |
| Letting the node move the kill timer | Another process cannot set a timer that signals. Argued |
| Rebinding loaded objects only | Misses every module imported later. Argued |
| **Rebinding those, and libc's own symbol entries** | 0 stale loads and 0 kills, in 100 trials with the node paused and 100 with both. The kill timer remains for when a trial thread does not come through |

## What is left

- `mremap` of the block, pinned buffers, signals blocked by raw system calls, and for up to a second threads that glibc
  starts itself, can still give a stale or wrong load. [api.md](../docs/api.md) says so. No setting affects them.
  Status: glibc's threads are [covered](spare-timers.md). Raw calls are [partly contained](containing-raw-calls.md), and the rest are [known issues](../README.md#known-issues).
- A node that is cut off for a whole lease, together with three keepers of a shard that it writes, does not hear of a
  checkpoint that is taken while others may write. Its writes in that time count as part of the checkpoint.
  Status: [fixed](jobs.md), at the cost of [a wait for every shard](waits-with-a-healthy-majority.md#a-checkpoint-waits-for-a-shard-that-nobody-uses).
- A cluster across hosts derives its id from its key, hosts and settings. A data folder kept from an earlier cluster
  with all three the same is taken for this one's.
  Status: [fixed](jobs.md). Half of the id is now drawn.
- Where shards and locks are placed is part of the stored format, but no test pins it.
  Status: fixed. [`StoredFormat.*`](../tests/protocol/format_test.cpp) pin it.
