# A node that outlived a restart of the others wrote into the last checkpoint

**Found by** an independent test of the operator's tools.

**How it showed.** One host was cut off while a checkpoint was taken outside a job. The other four restarted, and the network healed. Later
writes replaced the checkpoint's bytes.

**Cause.** A checkpoint that cannot reach a node waits until three keepers of every shard have heard of it, but they only remembered it until
their next save. The survivor's era said that the job record had been read, and everybody took its older checkpoint number for the newest.

**Fix.** Those keepers store the era before they answer. A reset that needs all five hears at least one of them. Seals now also hold the block's state.

**Test.** `Spread.OutlivesAllWhoHeardItWhenANodeThatDidNotGoesOn`, `InFolder.ASealKeepsTheStateOfTheBlock`.

**Cost.** Storage format 4. One sync on each keeper for a checkpoint that finds a node away.
