# From 128 hosts on, a distant relay was found late

**Found by** a review of the documents against the promises.

**How it showed.** A host of 144 could reach only one other, which was in no keeper's row or column. Its read took longer than 2 s. After a first fix, one that was
cut off together with a keeper still needed up to 2.4 s.

**Cause.** Each try of such a relay costs two dials, so in a large cluster the search left them out for two leases, and then tried one at a time. The first fix
helped only a node that heard no other machine.

**Fix.** A node that misses peers on two machines, or hears no other, asks 64 deputies a tick, which takes no dial. If at most 48 answer, the bridge is among them, and its searches together try four
of those a tick, until one works ([large-split-fences-writers](large-split-fences-writers.md)). In a larger part, some node is in line with the bridge and tells the others.

| hosts | the reader's part, beside it | its read, for nine bridges |
| --- | --- | --- |
| 144 | A keeper, and 0, 3, 11, 30, 46 or 70 others | 0.50 to 0.75 s |
| 400 | A keeper | 0.60 to 0.86 s |

**Test.** `Cuts.OnlyRelayOutsideThePeersRowAndColumnIsFoundWithinTheBound` and `Cuts.SoItIsByHostsThatStillHearEachOther`, each of which failed before its fix.

**Cost.** A node that is cut off sends up to 1,300 datagrams a second. When two machines die, each node that misses both sends 64, once.
