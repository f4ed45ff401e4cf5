# A host that came back after the end waited until it gave up

- **Found by:** The project's own list of limits; an independent tester of the launcher showed it.
- **How it showed:** It waited ten minutes for a cluster that had stopped.
- **Cause:** Its own disk does not know that the job finished, and hosts that are gone look like hosts that are still booting.
- **Fix:** Launchers that finish without some host leave a note beside the key file. A host whose cluster does not serve reads it.
  Hosts that share no folder still wait: giving up early would break a start after a power cut, where this host has the same disk and hears the same silence. No rule can tell the two apart.
  A process that stayed behind to answer could, but a launcher promises to leave none, and Slurm would end it with the step. The note goes to the working folder
  where only that is shared: see [other-hosts-start-over.md](other-hosts-start-over.md).
- **Test:** `launch.elsewhere`; the rest is the known issue `late-host-without-shared-key-folder`.
- **Cost:** A small file.

## After a failure

An independent tester of the launcher found that a host which misses the end of a failed job waits until it gives up, even with a shared folder.
Only a finished run leaves a note. No fix was tried, and this is the known issue `late-host-after-failure`.
