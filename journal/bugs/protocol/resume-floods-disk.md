# A resume flooded its disk, and never stepped

- **Found by:** A tester of limits.
- **How it showed:** Eight ranks of 78 MB went on after a power cut, on a disk that read 125 MB/s. No step came in 53 s, after 6.2 GB of reads, and each node grew by 7 MB a second.
- **Cause:** Three loads that rose as the disk got slower.
  1. Each load was asked for again every sixth of a lease, and each repeat was a new read.
  2. A reload kept 8,192 loads under way at any speed.
  3. From 5 s after a quick start, each keeper checked its whole log whenever its own queue was empty. Eight of them took five sixths of a shared disk. This showed only once the first two were mended: at 5 MB/s no step came after 835 MB of reads for 125 MB of pages.
- **Fix:** [Repeats go by the peer's progress](../../repeats.md), and a keeper reads once for equal fetches. A reload's window shrinks while its pages take more than a sixth of a lease. While a keeper serves loads, it rests forty times as long as each search for damage took.
- **Test:** `SlowLoads.*`, with three planted bugs, and `Unread.TheirCheckYieldsToLoadsOnASlowDisk`.
- **Measured:** On crowded cores, 312 MB of pages were back after 390 MB of reads at 125 MB/s, with the nodes' starts. At 8 MB/s, 125 MB took 23 MB for the starts and 157 MB more. Once no page is being loaded, the check reads the rest of each log at full speed.
- **Cost:** Under steady loads the check after a quick start is up to forty times slower. Loads leave a disk that hangs in doubling lots, and not all at once.
