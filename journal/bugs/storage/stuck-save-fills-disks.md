# One stuck write made healthy shards keep every version

**Found by** an independent test of keepers and disks.

**How it showed.** Three keepers of one shard were down, and one write there timed out. Rewriting 4 MB in a healthy shard then grew
its logs to 820 MB, and on.

**Cause.** Keepers drop a version once a later one is known to be on three. They learnt that from one number in each batch, below which all
the sender's saves have finished. A save that cannot finish held it back for every shard. Enough such saves also filled the
window, so that a sync of other shards waited for ever.

**Fix.** Once a save is a lease old, its node tells the keepers that it uses, with each heartbeat's worth of time, which saves are still open.
Saves for which three keepers are not there take no room in the window.

**Tests.** `StuckShard.*`.

**Cost.** One new kind of message, sent only meanwhile.
