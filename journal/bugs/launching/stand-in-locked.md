# Ranks locked a stand-in for their lock file

Status: replaced by [continue-only-when-asked.md](../../continue-only-when-asked.md), which says what a restart does with descriptors.

- **Found by:** An independent test of the launcher's fixes.
- **How it showed:** A job had a lock file on `9<lock`, whose contents changed between two runs. After the resume, a rank's `flock 9` excluded nobody.
  0.2.0 passed the file on as it was.
- **Cause:** An inherited file with other bytes is replaced by a trap, which is another file.
- **Tried, and taken back:** The launcher saw the ranks' `flock` in its own `/proc/self/fdinfo`, and gave no trap for a file that they had locked exclusively
  with its offset unmoved. An independent test then had a job lock its input and map it, or `pread` it late. It resumed with a changed file, and ended
  with status 0 and a mixed result, which is worse. `test_a_file_that_ranks_lock_and_map_is_still_compared` shows that.
- **Open:** `stand-in-locked`.

| Set aside | Why |
| --- | --- |
| The launcher locks the trap, so that no rank can | `flock -n 9 \|\| exit 0` would finish the job with no work done |
| The real file, with a watch for reads | Anybody's look at the pid in it would end the job, and a mapping would go unseen |
| The real file, opened for writing only | Many programs take a failed read for the end of the input |
