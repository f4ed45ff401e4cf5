# A restore swapped a file under whatever held it

- **Found by:** Testers of the library and of users' programs.
- **How it showed:** After one kill, with status 0: a Fortran unit cut off all restored lines, a mapping or a worker wrote on to the file that had been set aside, two descriptors that had shared an offset overwrote each other, and MPI left a run of zeros. A mount point or a read-only folder under a prefix ended the restart. Each restore left a whole copy behind, and copies filled holes.
- **Cause:** A restore moved a changed file aside, made a new one, and mended only the process's own descriptors.
- **Fix:** It writes the pieces that differ into the same file, after it has opened the modes that it needs. Whoever was at the end before any rank changed a file goes to the new end: descriptors, workers' too, Fortran units, and MPI's two places. A file that the checkpoint lacks comes back blank if it is held. See [the decision](../../restoring-in-place.md).
- **Test:** `output.holders`, which draws eleven kinds of holder, and `output.in_place`.
- **Cost:** Setting a rewritten file aside is a copy, where it was a rename. A file that MPI has open to append can no longer be kept.
