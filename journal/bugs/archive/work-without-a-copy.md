# Work stayed without a copy, or without a claim

- **Found by:** An independent tester of archives.
- **How it showed:** A job whose runs were all shorter than `--archive-every` never got a copy. After `fdsm load`, lost disks gave the data from before it, with status 0. After the first host was lost, another job could take the archive.
- **Cause:** The first copy was timed by the newest one's age, whosever that was, and by zero if there was none. A new leader claimed only at its next copy.
- **Fix:** A run that begins on a checkpoint copies it at once, unless its job has a copy. Before that, a copy that a load has outdated is marked as given up. A new leader claims at once.
- **Test:** `archive.going_on.results`, `archive.going_on.checks` and `archive.going_on.clusters`.
- **Cost:** One early copy.
