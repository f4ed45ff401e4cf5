# Two allocations that the manual allows did not go on

- **Found by:** An independent tester of the operator's tools, under a real Slurm.
- **How it showed:** Once a lost cluster had been formed anew from the archive, each later change of hosts was refused, which 0.3.0 had not done. And an allocation that lacked a host, and had no new one, waited until it gave up.
- **Cause:** The new cluster numbered a host anew, so its disk had two hosts' node folders, and passed for a shared one. Missing hosts' nodes moved only when a new host came, and a stopped cluster waits for every keeper.
- **Fix:** A host moves its old nodes' folders to `left-behind` before the new cluster forms. Missing nodes move to the hosts that remain, and catch up there.
- **Mended after an independent test:** The next larger allocation took such a second node off its host, and so blanked it. With two more missing, no shard served. On own disks, nodes now stay on any host that is listed.
- **Test:** `archive.going_on.allocations`, which failed before.
- **Cost:** A remaining host runs two nodes for as long as it is listed.
