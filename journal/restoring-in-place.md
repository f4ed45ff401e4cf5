# A restore writes into the file, and a checkpoint syncs file systems

Status: built.

## The problem

Testers found 31 ways to lose or repeat output in 0.4.0, most with status 0. Two mechanisms were behind most.
A restore swapped a changed file for a new one, and then had to find all that held the old one. Syncs were made only of files that the library tracked.
[Copies](kept-prefixes.md) were right, and stay.

## Restoring

| Option | Result |
| --- | --- |
| Swap, and mend more kinds of holder | A worker's descriptor cannot be replaced, and descriptors that share an offset cannot be told from those that do not |
| Restore in the launcher | The set-up truncates files after it, and a rollback has no launcher |
| Write the pieces that differ into the same file | Chosen. Mappings, locks, shared offsets and holes stay by themselves |

One fact is noted before any rank changes a file: who was at its end. Those go to the new end. NetCDF and HDF5 cannot be told, so [their files go back early](bugs/output/restore-beneath-netcdf.md).

**Hard links** are the one case that is still swapped. Always writing in place would put the checkpoint's text into an input that a later step has linked to the name.
So a file is written in place if it has one name, or is the checkpoint's very file and has gained none. One that has gained a name goes aside, as that name may be a backup's.
If a rank holds it, it comes back with the checkpoint's text, since the holder would write to it anyway. Breaking the link at the keep call was argued: a rank that has opened it earlier would then hold another file than the rest.
Descriptors are still opened anew for a linked input, and for a late call after another rank has made the file again.

**MPI's shared place** moves only by a collective call, and a sharer need not keep the file. So all sharers agree first. Their communicator is made at the restore from the file's group.
A copy made at each opening would cost every opening, and hang if one process had loaded the library later.

## Syncs

| Option | Result |
| --- | --- |
| `fsync` of each file | 200 new files took 493 ms, against 12 by `syncfs`. It misses what commands write, and must follow renames |
| `syncfs` wherever the rank has a file open | A job with one open log waits for every other writer, at each checkpoint in memory |
| `syncfs` where it has opened or renamed a file, and `fdatasync` of those that it only holds | Chosen. A held file that has lost its name falls back on `syncfs` |

The syncs of kept, NetCDF and HDF5 files stay: FUSE ignores `syncfs`, and undo files need their order.

One rank took a checkpoint in memory at each of 100 steps, on ext4 on a virtual disk that other work also used. The heavy writer rewrote 300 MB, with pauses of 0.3 s and no sync.
These are the means of a step in three runs, in ms.

| In each step the rank | 0.4.0 | Now | 0.4.0, beside the writer | Now, beside the writer |
| --- | --- | --- | --- | --- |
| Writes nothing | 0.4 to 0.5 | 0.3 to 0.4 | 0.3 to 0.8 | 0.3 to 0.9 |
| Adds to an open log that is not kept | 0.3 | 1.1 to 2.0 | 0.3 to 0.5 | 4.0 to 5.3 |
| Writes a new file | 0.5 to 0.7 | 3.2 to 4.1 | 0.7 to 1.2 | 4.2 to 13.5 |

By default `fdsm_step` spaces checkpoints by their cost, so a dearer one comes less often.
