# A reader that had been evicted held up a second owner

**Found by** the simulator: one of 3,000 new seeds with `--hosts 48 --weather one-failure --load clients`.

**How it showed.** One host stopped hearing. A healthy one waited 1.85 s, where 1.67 s are allowed.

**Cause.** The deaf host asked again for a copy that it never got. That request stood in the page's queue while the owner waited a lease to evict it, and went on with the page.
A later owner served it, and the next took half a lease to ask the keepers about that reader again.

**Fix.** An owner drops the queued reads of tenants that it knows to be evicted. Such a tenant must register anew, and then asks again.

**Test.** `Cuts.DeafReaderThatWasEvictedDoesNotHoldUpALaterOwner`, which failed before.

**Cost.** None.
