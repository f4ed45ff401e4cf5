# Passing read errors stopped an idle cluster for good

**Found by** an independent test of the fixes to disks.

**How it showed.** After 7 s of `EIO`, every keeper stayed failed until it was restarted.

**Cause.** An error in the scrub's read ended the disk's thread.

**Fix.** The scrub passes over what it cannot read.

**Test.** `Rot.ReadErrorsThatOnlyTheScrubMeetsCostNothing`.

**Cost.** A sector that can never be read is noticed only when it is needed.
