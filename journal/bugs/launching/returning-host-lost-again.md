# A host that came back was lost again

- **Found by:** Cuts of one host under a job. With 15 hosts, all four cuts of 12 s or more showed it, and none of three shorter ones.
- **How it showed:** Within 0.3 s of the return, "host was lost" came up to five more times, with up to two needless restarts.
- **Cause:** A launcher may rejoin only while it holds its lock. It judged that by a flag that stays set until its node learns of the loss. Once the lock's seats have moved, the job record can be read sooner than that.
  So it rejoined, and its watcher found the lock free and removed it.
- **Fix:** A launcher that finds itself removed drops its lock and takes it anew (`launch/ring`). Seven such cuts then had one loss and one move each.
- **Test:** `launch.return`, with a pause in place of the cut.
