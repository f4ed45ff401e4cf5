# Opening the folder of a job that lent under formats 3 and 4

Status: current.

**Problem.** Those jobs lent to anybody, and a mark in a saved version said that later ones might be lost. Marks are gone. If such a job lost a host, its pages' last saved
bytes may be older than an outsider has read, so they must not be served unasked.

**Options.**

| design | result |
| --- | --- |
| Go on reading the marks, and refuse those pages | Keeps the bit in every version, the refusal's message and its retries, for folders that are opened once |
| Refuse the block while the job record's `settled` is below its `lender` | Seals are written only at resets, so after a power cut a node's era can lack both numbers. Every read would have to wait for the job record, and none could be made once that is lost |
| Refuse a shard whose own record names a lending attempt above `settled` | Chosen. New restores name none, so the sign ends with the first restore, and giving the job up raises `settled` as it always has |

Each node refuses its own programs, with no message. The refusal covers all of the shard's pages, also those that were never marked.

**Test.** `job.released` has four folders that be5a524 made: a job with default settings, and three with `--lending` that lost one host, lost all, and finished.
`tests/storage/golden/format-4` has marks in versions and in a record.
