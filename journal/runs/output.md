# Kept files and formats, at 6a93fbf

One machine, with local disks. The scripts ran just before that commit's last rebase.

| what | result |
| --- | --- |
| The testers' 28 scripts for files, three times each, and once without the trigger | All pass. Some do by a refusal: a full disk, no free descriptor, `--label`, Zarr, two jobs with one file, and a worker's file |
| `output.faults.*`: C, C++, gzip, four kinds of Fortran, Python, NetCDF and HDF5, against no fault, a kill, a pause, a full disk and a stop | Each cell has the output of a run without fdsm. For a kept file, a full disk gives an error first |
| `output.manual` and `private_state.output`: the C examples of output.md and checkpoints.md, from the manual's text, with kills | Pass. The line for `fdsm dump` is tested from a copy, and with no kill |
| `output.manual`: an unfinished job of 0.3.0, with kept files | Each line once |
| Two scripts whose model rotates its log | The restart is refused, so they do not finish |
| A script that writes integers through a virtual dataset of doubles | Wrong values, also without fdsm. With doubles it passes, and fails on 0.3.0 |
| A compressed NetCDF-4 file of 100 steps, killed 57 times in the middle of a write, just before 59e0858 | Every value right |

## Leads

| suspicion | what came of it |
| --- | --- |
| Nothing syncs a kept file after the last checkpoint | The detach and the exit both do |
| A failed write-back is forgotten | With one sync made to fail, checkpoints were refused until a restore |
| One Fortran unit's `ESPIPE` hides another's `ENOSPC` | The checkpoint was refused for the full disk |
| Two processes outside a job share rank 0's table | Taking turns, each with a file of its own, they lost nothing. They were not tried at the same time |
| MPI-IO to a kept file | Two ranks and a kill gave each step once |
| Parallel HDF5, h5py and netCDF4 | A kill in a write spoilt each. See [the fix](../bugs/output/killed-in-a-write.md) |
| A lost host's unwritten pages reach a network file system after the cut | Not tried, for want of one |
