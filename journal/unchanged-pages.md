# Knowing that a writable page was not written

Status: current.

Pages are made writable ahead of their stores, and stay so across syncs, so many dirty pages have not changed. Saving them all
would cost three synced copies each. The owner compares a fingerprint instead, and skips the save if it is the same.

*Wrong guess:* that XXH3 with 128 bits misses a change once in 2^128 times. Within each kilobyte it only adds up, for each of eight lanes,
the words and the products of their halves, after mixing in a published key. Take two records of a 32-bit count and a 32-bit id, 64 bytes
apart, and move an amount from one count to the other. The sum of the words stays, and for one pair of ids in about 2^32 so does the sum of the
products. This was found by reading, and then shown on five real nodes with ids chosen to suit: counts of 100 and 50 were changed to 90 and 60,
`fdsm_sync` succeeded, and after a restart they were 100 and 50. No test had seen it, because none chose its data for the hash.

| option | result |
| --- | --- |
| One pass of XXH3-128, inlined for SSE2 (0.1.0) | 333 to 476 ns a page. Loses writes |
| Keep a copy of each writable page, and compare | Argued: exact, but doubles the memory of a rank's own pages |
| One pass with a random key | Argued: no data can be chosen for it, but chance still finds one in 2^32 |
| Two passes with random keys, by the library's widest vectors | Chosen: 192 to 249 ns, and one in about 2^64 at worst |

The times are three runs each over a page in the cache, on a busy AMD EPYC. The bound is argued from the form of the sum, and not
measured. Each node draws its own keys, since a fingerprint never leaves it. `Fingerprints.*` holds the transfer above.

The log's checksums and a dump's use one pass. They guard against damage, which does not move amounts between words.
