# Finding the owner after many migrations

Status: current.

**The problem.** A node's probable owner goes stale with every handoff, and a request follows the stale chain.

Measured with `fdsm bench chains --durability memory --tune routing=...`: 64 nodes, 4,096 pages, every page moved once a round, one run each.
The losers, `reversal` and `home`, were last in 692ce8b.

| routing | commit, migrations | random: mean, most | strict turns: mean, most |
| --- | --- | --- | --- |
| Li and Hudak's path reversal (`reversal`) | 4cd3c86, 400,000 | 3.17, 25 | 2.53, 63 |
| Always through the steward (`home`) | 4cd3c86, 400,000 | 1.97, 4 | 1.99, 4 |
| Hints that trust a first answer | 4cd3c86, 400,000 | 2.57, 7 | 2.13, 5 |
| Hints that must earn trust (`hints`) | 0b94e53, 1,000,000 | 2.04, 6 | 1.79, 5 |
| **The same** | c1a3ea5, 10,000,000 | **2.00, 7** | **1.93, 5** |

The last two runs took 11 and 10 minutes, side by side on overloaded cores. No state grows with the number of migrations: a node keeps one hint a page, and
the largest ended with 32 MB.

Path reversal has a fair mean, and in strict turns its worst case: 63 hops among 64 nodes. A fixed home is steady but never better than two
hops, and puts every request on one node. The default goes straight to a hint that was right last time, which is one hop for a halo or a
ring, and otherwise asks the steward. It is as good as the home where nothing repeats, and better where something does.

## What it took

- **A steward that is current.** It learnt of owners from their saves, but a writer often saves only as the page leaves it, so the steward was one
  owner behind and most requests took three hops. A handoff whose request came through the steward now tells it.
- **No trust in a first hint.** Where a page went on leaving a node says nothing about where it is when the node wants it again.
- **An end to chases.** A page that passes quickly through a queue stays a hop ahead of a request; up to 13 hops were seen. After six, a former owner sends the
  request to the last writer of the queue that it handed on, where it waits for the grant. The founders' design leaves it with the keepers; this needs no new message.
  It costs the request a round, so it is not done sooner.
- **Fewer wrong guesses.** Scattered writes set off stride prefetching, which took six pages for each one used. A stride now stops at a page that
  the node last passed on unchanged. That left 1.5 in the same test, and 1.08 in the run above.
