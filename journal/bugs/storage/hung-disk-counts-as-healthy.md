# A disk that had stopped answering counted as healthy

**Found by** an independent test of keepers and disks.

**How it showed.** 30 s after one disk of eight hung, `fdsm status` said healthy. Two more hosts then took 96 of 256 acknowledged writes with them.

**Cause.** The only limit was 1 GiB of waiting pages, and savers steer round a slow disk, so it was never reached.

**Fix.** The node's thread watches the disk's. When one step has taken 10 s, the keeper is out of use as for a full disk: the log, `status` and
`doctor` say so, and it is replaced. Time in which the whole process stood still does not count. An idle disk is read every 5 s, so its hanging shows too.

**Test.** `HungDisk.IsOutOfUseHoweverLittleWaitsForItUntilItAnswers`.

**Cost.** A disk that takes over 10 s for a few megabytes is out of use until it has caught up.
