# The first restores in place did harm of their own

- **Found by:** A tester of the new rules for output, within half an hour.
- **How it showed:** Each row but the last gave a wrong file with status 0.
- **Test:** `output.in_place`, `output.leaving` and `output.power_cuts` have each.
- **Cost:** None.

| What happened | Cause | Fix |
| --- | --- | --- |
| With no fault, MPI ranks' slabs overwrote each other | Any place beyond the end was moved | A place moves only if it was at the end, and the length has changed. An own place under a prefix must also append, unless the restore is a second one |
| A helper's `fdsm_keep_files` took NetCDF files back in the middle of an attempt | It passed for the attempt's first call | The note says whether this attempt has been there |
| After a late call, one rank's log had a hole | The second rank found nothing left to change, and noted so | A change stays noted for the whole restore |
| A run undid the user's work in the folder of a finished run | The list of late files outlasted the finish | Each entry has its run, and counts only after a failure of that |
| Going on from the archive emptied all that was kept late | The loader's restore of a blank block put those files back | No list is read while a copy is loaded |
| A stop took an idle file with lines from after its step | The job had fallen back since the file was put back | Each entry has that step |
| Files of `mkstemps`, or of commands whose ends are ignored, were not synced | Neither left a trace | Those calls are noted, and ignoring `SIGCHLD` counts as having children |
| A copy of a run cut the original's log | The list had whole paths | They are relative |
| A file that a kill had left empty was read from its end | Place 0 counted as the end | Not for an opening that reads, and neither makes nor empties the file |
| Two names of a rewritten file came back as two files | A twin was sought only among files that stayed | Each file's names are grouped first |
| A mapping that only writes, and a name with `.fdsm` in it, were not synced | Loose tests of text | Exact ones |
| A job that 0.4.0 had left with an open NetCDF-4 file was refused for good | Its copy has HDF5's mark | A difference only in the mark is no change |
