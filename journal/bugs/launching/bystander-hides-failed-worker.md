# A bystander's exit hid a worker's failure

- **Found by:** `launch.workers`, which failed now and then on a busy machine.
- **How it showed:** A worker exited with 3, and the job was started again where it should have ended.
- **Cause:** The nodes ended both ranks. If both had exited when the launcher looked, it judged only the first, and took the rest to be bystanders too.
- **Fix:** While it has found only bystanders, it asks about each killed rank's workers.
- **Test:** `test_also_if_the_launcher_finds_*` there pauses the launcher until both have exited. It fails with the fix taken out.
- **Cost:** At such a restart, one connection for each of the host's ranks.
