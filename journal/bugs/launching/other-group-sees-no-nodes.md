# Under another group, commands saw no nodes

- **Found by:** A tester of the operator's tools, working as an ordinary user.
- **How it showed:** After `newgrp`, `cluster down` gave 0 and stopped nothing, `forget` accepted a running node, and `run` ended its job.
- **Cause:** The holder of a node's lock counts only if it has that file open, since Lustre names holders on other hosts too. The kernel refuses that look when the groups differ, and a refusal counted as no.
- **Fix:** Where the look is refused, the holder's command decides. Anyone may read that.
- **Test:** `launch.other_group`.
- **Cost:** None.
