# A section that reads through a second node sees a restore half done

**Found by** an independent tester of the fix that keeps outsiders' sections out of a job's restore.

**How it showed.** A monitor held a lock through one node and read through another, while a job restored. In 59 of 60 sections it read unequal words with `FDSM_OK`, and in 2 its unlock succeeded too.
Loads from a mapping did the same. With both handles on one node, none did. A restore outside a job was seen half done only by `fdsm_read`, and no unlock confirmed that.

**Cause.** By reading: `Locks::take_back_restored` acts only when the lock's node sees a shard rewound. The other node knows nothing of the lock, and serves the shards that are rewound first.

**Fix.** None has been tried. Either a restore takes back all locks before it rewinds any shard, or a section's reads and loads go by way of its lock's node.

**Test.** `second-node-sees-half-restore`. It has the two handles as two simulated processes, so a fix in the library alone would need another test.
