# A host that came back after the end waited until it gave up

Status: narrowed by [continue-only-when-asked.md](../../continue-only-when-asked.md): a plain command ends if most hosts do not answer. One that may continue the job still waits.

- **Found by:** The project's own list of limits; an independent test of the launcher showed it.
- **How it showed:** It waited ten minutes for a cluster that had stopped.
- **Cause:** Its own disk does not know that the job finished, and hosts that are gone look like hosts that are still booting.
- **Fix:** Launchers that finish without some host leave a note beside the key file. A host whose cluster does not serve reads it.
  Hosts that share no folder still wait: giving up early would break a start after a power cut, where this host has the same disk and hears the same silence. No rule can tell the two apart.
  A process that stayed behind to answer could, but a launcher promises to leave none, and Slurm would end it with the step. The note goes to the working folder
  where only that is shared: see [other-hosts-start-over.md](other-hosts-start-over.md).
- **Test:** `launch.elsewhere`; the rest is the known issue `late-host-without-shared-key-folder`.
- **Cost:** A small file.

## After a failure

An independent test of the launcher found that a host which misses the end of a failed job waits until it gives up, even with a shared folder.
Only a finished run left a note.

- **Fix:** A failed run leaves one too, with its status. A launcher that had joined that very run ends with it.
- **Test:** `launch.elsewhere`: `test_a_launcher_that_sleeps_through_a_failure_ends_with_its_status`.
- **Cost:** A small file after a failure or a stop.
- **Left:** `late-host-after-failure`. The same command resumes a failed job, so a launcher that starts after the failure has the same command, disk
  and note as the first host of the next run. Ending it would break every resume whose hosts arrive more than 5 s apart.
