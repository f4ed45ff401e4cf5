# With a wrong MTU and no UDP, requests waited until the network was mended

**Found by** a review of the documents against the promises.

**How it showed.** A host's large packets vanished, and a firewall dropped UDP. Its connections broke after a lease and were dialled again, for ever, and its small batches kept its leases alive.

**Cause.** Only a deputy's answers, which come by UDP, could show that smaller packets pass.

**Fix.** When a stream is stuck and two rounds of questions have had no answer at all, the node dials beside it. A cut or a dead peer lets no dial through, and a full queue does not let one overtake.
So if the new stream opens while the old is still stuck, it takes over with packets of 500 bytes. A partition that heals looks the same, so this is only a guess: it ends
with the first answer to a large question, or else after 24 leases.

**Test.** `Transports.PagesArriveAlthoughLargePacketsAndUdpVanish` drops the packets with socket filters, and `PacketLimits.GuessLasts*` checks the guess's end. They replace a story in the
simulator, which has no transport. On six real nodes, the longest call on a healthy host fell from 4.7 s to under 0.5 s.

**Cost.** Without UDP, a link that has healed may be slow for 30 s, and one with a wrong MTU stalls for about 0.4 s at each new try.
