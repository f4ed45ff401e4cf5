# What became of each known wrong answer

These are the 25 rows that the README had at 0e5d7afe, and those found since. A row that stays has a test that is expected to fail.

## Fixed or refused

| row | fate |
| --- | --- |
| `half-done-rotation-stays`, `kept-file-left-empty` | Fixed by [kept prefixes](../kept-prefixes.md). A rotated single file stops its job, saved |
| `new-handle-rolls-back`, `rename-in-the-input`, `put-precedes-protection` | Refused: [one value for each name](../one-value-for-each-name.md) |
| `sent-record-drops-stores` | Refused: the record arrives read-only |
| `slow-locks-revive-dead-run` | Fixed: only a steward's word of a launcher's lock counts |
| `edited-copy-shares-hosts` | Refused by the greeting |
| `strange-hosts-start-over` | Refused, also for a systemd unit |
| `wrapper-hides-missing-program` | Fixed: the run fails |
| A killed load's checkpoint; five neighbours after one loss | Fixed; see [the spread](../spread-in-the-list.md) |
| Units of other Fortran compilers; `std::ofstream` and Python files that are not kept | Fixed by [flushing](../flushing-unnamed-streams.md), or refused beside other threads |
| A shared log on NFS | Refused for `fdsm_keep_file`. Under a prefix it is refused at the next checkpoint |
| A NetCDF-4 file after a power cut; a lost host's HDF5 lock | [Fixed](../output-of-lost-hosts.md), against mocks and not real NFS |
| A rebuilt linked library; another kind of processor | [Refused](../a-restart-runs-the-same-build.md), or the job keeps off that host |
| `hdf5-worker-leaves-it-open` | Refused: `_exit` runs no handler of HDF5's, so it leaves the undo file, and the next checkpoint finds that abandoned |
| A wide atomic with a static libatomic | Refused, if it is linked by pkg-config or CMake |

## No fix, and what contains it

| row | why | contained by |
| --- | --- | --- |
| `swapped-buffers`, `rotation-joins-periods`, `piped-log-not-kept`, `pytables-updates-lost`, `buffered-heading-repeats` | A program's own mistake, which makes no call | [A rehearsal](../rehearsal.md) names each |
| `deaf-thread-paused`, `clock-stands-still` | The stale load is the thread's next instruction | [The attempt ends first](../passing-over-a-rank.md) |
| `remapped-under-threads` | [A filter](../no-seccomp-filter.md) would stop ordinary programs | The process is killed |
| `omp-critical` | OpenMP's own rule | Nothing. The manual names what to use |
| `phases-share-a-name` | One restart's calls are those of a sound program | Every other change of phase is refused |
| `rotated-log-repeats-steps` | A file with no saved text keeps its identity through a copy and a truncation | `fdsm_keep_files` |
| `hdf5-killed-in-a-write` | Nothing sees a process that has not loaded the library | Nothing |
| `unseen-input-changes` | [Nothing tells a wrapper's read from a stranger's](../inputs-before-every-attempt.md#what-is-left), or a switch from an output | Files that appear, and jobs under `join`, are compared |
| `unseen-library-changes` | [An installation in a restart's first moments](../a-restart-runs-the-same-build.md#modules) looks like the job's own compiler | Every other module is compared |
| `pinned-buffer` | Nothing sees a raw call or a static MPI | A shared MPI's calls [go through a copy or are refused](../closing-pins.md) |
| `emulated-atomics` | [An exact check](../bugs/library/emulated-atomics.md) cost 35 to 53 ms a use on an 8 MB tile | Refused at once if a register has the address, and else before the site's uses double |
| `unseen-stream-loses-lines` | [Such a stream makes the calls of a sound program](../flushing-unnamed-streams.md#c) | Nothing. The README names what to use |
| `last-appends-collide` | [No checkpoint follows](../output-of-lost-hosts.md#appends) | No checkpoint saves such a log |
| `exec-loses-family` | Nothing sees a raw `exec`, and [no mark outlasts a process that clears it](../exec-confirms.md) | Every `exec` through libc confirms |
