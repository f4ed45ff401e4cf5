# A rank that waited in a checkpoint stopped every store on its node

**Found by** an independent test of the core.

**How it showed.** A slower rank needed an answer from the first one's helper thread, and the job hung. An outsider's write waited for the slowest rank, and for ever if the job was killed there.

**Cause.** A node held stores back from when its own ranks had come.

**Fix.** The nodes meet once before any does.

**Test.** `Gathering.AnotherThreadCanStore*`, `Gathering.ARankThatIsKilled*`.

**Cost.** One more meeting for each checkpoint, and a fast rank's saves no longer begin while it waits for a slow one.
