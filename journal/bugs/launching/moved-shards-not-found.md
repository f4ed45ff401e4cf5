# After a restart, shards that had left their first keepers were found late or never

**Found by** an independent test of the operator's tools.

**How it showed.** With five founders retired, reads took up to 9.9 s after a restart. If the retired nodes ran with empty folders, the cluster never served.

**Cause.** Only keepers store a view. Four places each asked one random host, and two of them only if three of the old keepers were silent.

**Fix.** One `Finder` asks for all of them: every host at once if three keepers are retired or forgotten, four hosts each tenth of a lease if three are
silent or this node is a keeper without its disk, and otherwise one a lease while the shard has not opened.

**Test.** `Finding.AShardWhoseFirstKeepersWereAllRetiredIsFoundAtOnceAfterAPowerCut`, `Finding.AShardWhoseFirstKeepersAllCameBackEmptyIsFoundAfterAPowerCut`.

**Cost.** In a cluster with three retired neighbours, a node that starts sends one message to each host.
