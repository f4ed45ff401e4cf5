# A former lock holder's write landed inside a later holder's section

- **Found by:** an independent test of the core's locks and writes.
- **How it showed:** A holder wrote 2 over 1, and a hung disk held up the save. A split cost it the lock. The next holder got
  `FDSM_HOLDER_DIED`, and the one after it `FDSM_OK`. That one read 1, and still inside, once the disk worked again, 2.
- **Cause:** A write is judged when it is applied, and its save then takes any time. Other nodes' copies were removed first, but the
  owner went on giving the old bytes to its own node's reads, waits and loads, and to reads in passing.
- **Invariant:** From the moment that a holder's write or atomic may reach a keeper, until it shows or a reset has settled it, nobody
  is given the page's old bytes. So whoever looks at the page after the lock has passed on sees the write at once, or never.
- **Fix:** Such operations are never shipped, so their owner is the holder's node. It now takes the page from its programs too, and
  answers no read until the save ends. Unsaved stores in the page are saved or lent first, since their witnesses are known only while the page is
  mapped. A thread that was just woken for the page gets to use it first, so writes in a row starve no load.
  A reset needs nothing more: it chooses one of the two versions for good, and operations that are sent again are judged again.

  The same rule replaces the narrower one for [puts whose arrangement has ended](../arrays/puts-wait-for-each-other.md), which left loads out.
  Hiding the page only once the lock is in doubt was considered. It would need a timer that is never late, even on a node that was paused.
- **Test:** `Locks.SlowWriteOfAFormerHolder*` fail without the fix, for writes and atomics, in five ways of looking, with and without a reset.
  `Locks.ReadBehindAHoldersWrite*` and `Locks.HoldersWritesInARow*` check the waits. The planted bugs are `read-passes-a-holders-write` and
  `load-passes-a-holders-write`.
- **Cost:** While a holder's write, an atomic of its or a tile's put is saved, every read of that page waits for that save, as other nodes' ordinary reads
  already did. A program on that node that loads the page takes one more fault for each such save. A page with unsaved stores may take
  one more save. With `ship_operations=false` this holds for every write. Other writes cost nothing more.

## Two bugs that the fix caused

An independent test of the fix found both on real processes.

**A holder's write made a page losable (fixed).** With `--lending`, one rank stored to a page, and another on the same node added to it under a lock.
After 4 of 6 kills of that node the page was refused as lost, although no other node had used it. The save of the stores that comes before the write
went through `Release::share`, which gave it the mark that allows lending. The mark stood until the write's own save.
It now goes through `Release::settle`, which differs only in setting no new mark. That costs nothing, since the next save took the mark off.
`Lending.HoldersWriteMakesNoPageLosable*` fails without this.

**A load that needs two pages starves (fixed).** Two holders each wrote a page in a loop, and a third process on their node loaded 8 bytes across both.
With syncs of 10 to 30 ms it waited 10 to 15 s, at worst until the writers stopped. At 7 ms the slowest load took 0.17 s. Puts do the same.
Each page is hidden during its save, and `Frames::held` keeps the lower one for at most 20 ms. The disk's batches keep the two saves in opposite phases.
A store across two such pages starved before the fix too. See [load-of-two-pages-starved.md](../protocol/load-of-two-pages-starved.md).
