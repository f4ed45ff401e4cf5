# A cluster was set aside for keepers that it had replaced

- **Found by:** Reading the fix of [a dropped cluster](sound-cluster-dropped.md), and then repeated.
- **How it showed:** Three of eight hosts died in turn, and each was replaced. With those taken off the host file, `--continue` set the sound cluster aside, and went back to the archive's older copy.
- **Cause:** Each launcher counted a shard's keepers by where they start out, and seats move.
- **Fix:** A launcher decides alone only if fewer than three nodes are left. Otherwise the nodes start, and a survey asks every host for each shard's latest seats. The cluster is lost if some shard has no three keepers, and all who have not answered are unlisted or blank. New hosts wait meanwhile. A sound cluster waits for `fdsm cluster forget`, and the launcher says so.
- **Not chosen:** A note of the hosts that the job had outlived. It would miss a keeper that was replaced for its disk, and hosts would disagree.
- **Test:** `archive.going_on.dropped_hosts`.
- **Cost:** A cluster that is lost is found so a few seconds later. A blank host with an archive waits, and no longer fails at once, where the listed hosts run another cluster. Under Slurm, where nobody is there to forget hosts, an allocation that lacks most of them still goes by the first seats, as the manual says.
