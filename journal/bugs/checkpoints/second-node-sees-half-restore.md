# A section that reads through a second node sees a restore half done

**Found by** an independent test of the fix that keeps outsiders' sections out of a job's restore.

**How it showed.** A monitor held a lock through one node and read through another, while a job restored. In 59 of 60 sections it read unequal words with `FDSM_OK`, and in 2 its unlock succeeded too.
Loads from a mapping did the same. With both handles on one node, none did. A restore outside a job was seen half done only by `fdsm_read`, and no unlock confirmed that.

**Cause.** `Locks::take_back_restored` acts only when the lock's node sees a shard rewound. The other node knew nothing of the lock, and served the shards that were rewound first.

**Fix.** The library tells each of the process's other nodes, in the memory that they share, which restore would cut its section. A node that sees a shard run that restore fences the process before it serves a page there.
Each node shows the last restore that it has seen, and the library looks at that after it has set its own number, so neither can miss the other. An unlock, or a restore of the process's own, first withdraws the number.
Taking back all locks before any shard is rewound was weighed and dropped: each restart after a node's death would wait one more lease.

**Test.** `HandlesOnTwoNodes.ReadNothingThatAnotherHasRestored*` and `AreNotFencedByARestore*`. They replace a story in which the two handles were two simulated processes.

**Cost.** An unlock takes the process's mutex once more.
