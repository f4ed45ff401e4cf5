# `--resume` undid what others had written after its job was given up

- **Found by:** The list of known bugs, from the manual's own warning.
- **How it showed:** A job was given up by a restore, another program wrote, and the job's restore under `--resume` erased that.
- **Cause:** The option waived every check, so a user who needed it for one reason lost the others.
- **Fix:** `run` and `join` look for pages that were written after the checkpoint, and refuse. `--accept-loss` on a dump keeps a half step, which is no later write, so it notes a digest of those pages first.
- **Tried and failed:** A digest of the pages' versions. It changed with a restart of the cluster, so the digest is of their bytes.
- **Mended after an independent test:** The first fix went by the record alone, which a `--resume` that fails before its restore rewrites. It then refused a finished job's extension, and missed a write after another command's failure. Each `--resume` now notes what it found. The block also stayed open after the check. It is now reserved for that, and the same job gets it back closed. Another command finds it open, since it may never restore.
- **Test:** `job.unfinished`.
- **Cost:** Such a start asks for each used page's version. `fdsm dump --accept-loss` reads the half step once more, and so does the next `--resume`. A program that would not have restored needs `--accept-loss`.
