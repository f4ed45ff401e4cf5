# The archive removed files that fdsm had not written

- **Found by:** An independent tester of archives.
- **How it showed:** A file in a copy's folder went with the copy. A user's folder named `writer-3` was emptied.
- **Cause:** Whole folders were removed, by their names.
- **Fix:** A writer's folder is one with a holder's line. Only files with fdsm's names are removed, and no link is followed. What is left of a copy's folder gets a name of its own.
- **Test:** `archive.going_on.neighbours`.
- **Cost:** None.
