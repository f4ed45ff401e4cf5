# `--resume` undid what others had written after its job was given up

- **Found by:** The list of known bugs, from the manual's own warning.
- **How it showed:** A job was given up by a restore, another program wrote, and the job's restore under `--resume` erased that.
- **Cause:** The option waived every check, so a user who needed it for one reason lost the others.
- **Fix:** `run` and `join` look for pages that were written after the checkpoint, and refuse. `--accept-loss` on a dump keeps a half step, which is no later write, so it notes a digest of those pages first.
- **Tried and failed:** A digest of the pages' versions. It changed with a restart of the cluster, so the digest is of their bytes.
- **Test:** `job.unfinished`.
- **Cost:** Such a start asks for each used page's version. `fdsm dump --accept-loss` reads the half step once more, and so does the next `--resume`. A program that would not have restored needs `--accept-loss`.
