# An image's load failed midway if a program held one of its locks

- **Found by:** An independent tester of [the fix that gave images locks](image-forgets-holder-death.md).
- **How it showed:** The load timed out after it had written the pages, and left the block closed.
- **Cause:** It asked for the locks only at its end.
- **Fix:** It takes them before its first write, and is called off with nothing changed if it cannot. At its end it releases them as broken.
- **Mended after an independent test:** A refused load left its first checkpoint, so it now tries the locks before that too. It deadlocked with a program that nests them in another order, so it gives back what it holds before a long wait.
- **Test:** `archive.going_on.loads`, which failed before.
- **Cost:** Those locks are held during the load, so one that is cut short leaves them broken.
