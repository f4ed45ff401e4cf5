# A rank that had not mapped the block was killed for an `MPI_Put` into it

- **Found by:** an independent test of the library.
- **How it showed:** In a job that restores, it was told that processes outside the job may only read.
- **Cause:** For the copy it attached to the other rank's node, and not as a rank.
- **Fix:** A rank attaches to its own node, and joins the job.
- **Test:** `client_ranks`.
- **Cost:** None.
