# A failed `--resume` let another standard input pass

Status: replaced by [continue-only-when-asked.md](../../continue-only-when-asked.md): inputs are no longer watched, compared or relayed.

- **Found by:** An independent test of the fixes to resuming.
- **How it showed:** A job was given `--resume` with another standard input, and failed before its restore. The plain command then
  went on with that input from the old checkpoint.
- **Cause:** `--resume` drops the list of inputs. The record noted that the option had been needed for a changed file, but not for a
  changed descriptor. Under `fdsm join` the list was also dropped before the record had that note.
- **Fix:** The note is made unless the launcher can see that each descriptor is the same. `join` drops the list a round later.
- **Test:** `job.unfinished`: `test_so_does_a_job_whose_standard_input_has_changed`.
- **Cost:** A job with a long or idle pipe needs `--resume` again if such a run fails before its restore: `unread-input-needs-resume`.
- **Set aside:** Taking an idle pipe for the same input. The list is dropped all the same, so the next plain command would then pass with any input.
  A fix must keep the old list beside the new one until the restore.
