# While no single relay joined two writers, their shard was reset again and again

**Found by** a review of the documents against the promises.

**How it showed.** Two writers of a page each reached three keepers, but were four links apart. The page passed between them only by resets, two a second. A third host waited up to 0.9 s each time.

**Cause.** A relay had to be reached directly. Only the leg behind it could go round a broken link, and only by one hop.

**Fix.** Any two tenants have a way to one and the same keeper, so there is always a way between them through it. Now every hop goes round its own broken links, and notes in the batch
which nodes it has yet to pass. A search that has lasted a lease also tries the relays that it reaches only through others. Such a way is judged by its echoes, like any other.

**Test.** `KnownWaits.ResetsEndAlthoughManyLinksStayCut`, which failed before, and `KnownWaits.ResetsEndHoweverLong*`, with nine hosts in one line.

**Cost.** Two more fields in each batch. Resets still move the page until the way is found. A way of more than 16 detours is not used.
