# Ranks locked a stand-in for their lock file

- **Found by:** An independent tester of the launcher's fixes.
- **How it showed:** A job had a lock file on `9<lock`, whose contents changed between two runs. After the resume, a rank's `flock 9` excluded nobody.
  0.2.0 passed the file on as it was.
- **Cause:** An inherited file with other bytes is replaced by a trap, which is another file.
- **Fix:** The launcher shares the descriptor, so it sees the ranks' `flock` in its own `/proc/self/fdinfo`. A file that they have locked exclusively, and whose
  offset stands where it stood, is not compared as a descriptor, and so gets no trap. It is still an input file if it is read during the start.
- **Test:** `launch.input`: `test_a_rank_locks_an_inherited_file_whose_contents_have_changed` and the two after it.
- **Cost:** A look at each inherited file every 0.1 s. A file that ranks lock exclusively is compared only as other input files are, if they
  read it without moving its offset, or only after a restart.
- **Left:** `stand-in-locked`, for a lock that is shared, is too brief to be seen, or is first taken after the resume.

| Set aside | Why |
| --- | --- |
| The launcher locks the trap, so that no rank can | `flock -n 9 \|\| exit 0` would finish the job with no work done |
| The real file, with a watch for reads | Anybody's look at the pid in it would end the job, and a mapping would go unseen |
| The real file, opened for writing only | Many programs take a failed read for the end of the input |
