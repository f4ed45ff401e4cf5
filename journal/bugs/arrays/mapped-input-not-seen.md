# A file that stayed mapped was not seen as an input

Status: replaced by [continue-only-when-asked.md](../../continue-only-when-asked.md): inputs are no longer watched, compared or relayed.

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A job that read its input through `mmap` resumed after that had changed, and ended with status 0 and other
  bits.
- **Cause:** The watch relied on `IN_CLOSE_NOWRITE`, which comes only when the mapping goes.
- **Fix:** At the end of the start, files that were opened but neither read nor written are looked for in `/proc/*/maps`. Counting
  every file that is opened would have made a log that is not yet written an input. Shared writable mappings are left out:
  a second test showed that an output on tmpfs, whose stores need not change its time, was taken for an input.
- **Still open:** An input that is opened for writing too, and only mapped, may not count (`changed-input-file-resumes`).
- **Test:** `launch.changes`: `test_so_is_one_that_stays_mapped_but_not_one_that_is_only_open`, and
  `test_nor_is_one_whose_stores_leave_its_time_as_it_was`.
- **Cost:** If there is such a file, the mappings of the user's processes are read once in each attempt, while the ranks run.
