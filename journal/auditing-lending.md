# Auditing lending

Status: current.

## The problem

[Lending without marks](lending-without-marks.md) promises that nothing which an outsider or a call has read is taken back, and that an acknowledgement
covers loads too. A breach is a value that seems saved and is not. It shows only if a failure comes before anything else saves the value, and if somebody
reads the word before the restore, which lawfully takes everything back.

The audit's `race` could hardly see that. Its 18 words are read hundreds of times a second from outside, and every rank unlocks after four stores. Each of those saves.
In six scenarios of 150 s it saw 18 unsaved stores lost, none of which had reached another node. Its checker also knew nothing of loads before an acknowledgement.

## Options

| workload | stores seen lost | of which loaded on another node | planted bugs |
| --- | --- | --- | --- |
| `race`, as it was | 2 to 5 in 150 s | 0 | It missed a write that is only a store |
| 300 words, 21 outsiders, and about half of the ranks acknowledging | 15 in three failures, one of them a power cut | 0 | Not tried |
| 600 words, slower outsiders, and 0 to 2 ranks acknowledging | 100 to 200 in 65 s of power cuts | 4 to 24 | 6 of 12 caught |
| The same, with outsiders that follow their node's ranks | The same | The same | 3 of the 6 misses caught |
| The same, on 11 ranks and on one address, for 100 s | Over 1,000 each | 100 to 240 | 2 more, and both races in confirming borrowed pages |
| The same, with 0 to 3 ranks acknowledging, in ways taken in turn | | | This is `rumour`: see [the audit](../audit/README.md#seeing-it-fail) |

The checker changed less. Each event gives a level that a word has reached, whom that binds and from when, and one loop holds every read against those.

## Wrong guesses

- **More readers find more.** Every lawful read from outside saves its page, and so mends what a bug has left unsaved. The observers had to be slowed.
- **Random words are enough.** Paging's rule breaks only where an outsider touches a page that its own node has just borrowed. Now each node has a word in fashion, which changes every 10 ms.
- **Lending to anybody gives wrong bytes.** The copy still says that it is unsaved, so the outsider only waits, until some other reader has the page saved. It shows
  as a load that never ends, once every other program is stopped (`stand-still`).
- **A job that uses up its restarts ends with 137.** Under a wrapper it ended with 1, since the last program was killed before it had loaded the library. That was the checker's mistake.
- **Stopping shards under healthy ranks reaches the rules for lapsed debts.** `rumour-disk-sparse` does that, and caught none of their four bugs. Probably a rank that has
  a debt on a shard nearly always has a dirty page there too, which stops it by the older rule. The simulator's stories remain their only check.
