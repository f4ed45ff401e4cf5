# One folder from a backup revived keepers that were replaced long ago

**Found by** an independent test of the keepers.

**How it showed.** Two former keepers had been replaced while away, and two had new disks. After a power cut the fifth's folder was put back, and those five
booted first. They served overwritten values, and acknowledged writes that then vanished.

**Cause.** A reset of all five trusts three disks that look sound. That allows for two losses among the keepers, but a keeper that has left may lose
its disk at any time.

**Fix.** Having replaced keepers store the new view is not enough: they may never run before the power cut, and then the five cannot tell this history
from one with no replacement. So a reset of all five that finds one without its disk waits until all but two of the other hosts have said that
they know of no later keepers. `status` names those that it waits for.

**Test.** `Finding.KeepersThatWereReplacedLongAgoWaitForTheirSuccessors`.

**Cost.** After a power cut that also cost a disk, a shard waits while three or more other hosts are down and not forgotten.
