# A damaged copy was taken for whole

- **Found by:** An independent tester of archives.
- **How it showed:** A bit of an index changed before the seal, and the job went on with wrong data. A newest copy that had rotted was not made again at a run's end.
- **Cause:** The seal was taken from the file as it was found. The second check compared only sizes.
- **Fix:** Each scribe reports a sum over the seals of what it wrote, and the leader compares. A copy from an earlier run is read before it stands in for a new one.
- **Test:** `archive.going_on.results`.
- **Cost:** At most 204 hosts write a copy, for 256. A run that takes no checkpoint reads the newest copy once.
