# Two allocations that the manual allows did not go on

- **Found by:** An independent tester of the operator's tools, under a real Slurm.
- **How it showed:** Once a lost cluster had been formed anew from the archive, each later change of hosts was refused, which 0.3.0 had not done. And an allocation that lacked a host, and had no new one, waited until it gave up.
- **Cause:** The new cluster numbered a host anew, so its disk had two hosts' node folders, and passed for a shared one. Missing hosts' nodes moved only when a new host came, and a stopped cluster waits for every keeper.
- **Fix:** A host moves its old nodes' folders to `left-behind` before the new cluster forms.
- **Test:** `archive.going_on.allocations`, which failed before.
- **Built, and taken out:** Missing nodes moved, blank, to the hosts that remained. A later allocation then blanked them again, so on own disks nodes now stay on any host that is listed. But if the small allocation was cancelled before they had caught up, the returning hosts set their good data aside, and the checkpoint did not serve. So `smaller-allocation-waits` stays open.
- **Since:** The same loss, with a new host as the successor, has [its own fix](move-outruns-its-data.md). That would make the smaller move lose nothing. It was not put back: once such an allocation is cancelled, the next could be refused where it now goes on.
