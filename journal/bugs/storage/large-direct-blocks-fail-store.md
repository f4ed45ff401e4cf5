# A file system with large direct blocks failed the store

**Found by** a review of what the code assumes of the kernel ([assumptions.md](../../assumptions.md)).

**How it showed.** Where `O_DIRECT` is accepted but needs more than 4 KiB of alignment, the first write gave `EINVAL`, and no node kept pages.

**Cause.** The log fell back to the page cache only if the flag itself was refused.

**Fix.** It does so too when a direct read or write is refused as invalid.

**Test.** `folders`, with a preloaded library that refuses direct writes unless they are aligned to 64 KiB.

**Cost.** None elsewhere.
