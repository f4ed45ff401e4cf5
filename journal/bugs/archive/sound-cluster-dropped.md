# A sound cluster was dropped for an older copy

- **Found by:** An independent tester of archives.
- **How it showed:** With three nodes a host, one new host in the list, or a note that one blank host had left, made a job go back from step 50 to 10. So did `--suffix`.
- **Cause:** Missing nodes were counted over all shards. A blank host's note outlived its launcher. Hosts were compared by name.
- **Fix:** `costs_a_shard` counts each shard's keepers. A note counts only while its text changes, and only if most hosts are blank: fewer join the cluster, which then knows what it lacks. Under Slurm, new hosts likewise take the places of up to half. A host that has data and is not listed drops nothing. A cluster in memory is replaced by one in memory. With a host file, [the cluster is asked](replaced-keepers-taken-for-lost.md).
- **Test:** `archive.going_on.clusters`.
- **Cost:** A host file with a new host, and no lost shard, is refused, as it is without an archive.
