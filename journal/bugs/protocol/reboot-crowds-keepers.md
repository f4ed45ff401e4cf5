# One reboot crowded the keepers for good

**Found by** an independent test of the keepers, and one of the launcher.

**How it showed.** Five hosts of two slots. One was down for 15 s and came back. `status` said healthy, and two other hosts then took half of the block with them.
A move from six hosts to five, and hosts that were added to a cluster of two, did the same.

**Cause.** A seat moved only when its node was away or retired, so nothing ever moved it to a better place.

**Fix.** The spreading of [racks-share-a-machine.md](../launching/racks-share-a-machine.md). The survey pings the better hosts itself, since the steward may not
have noticed yet that one is back. While such a host is down, the cluster is healthy, and `status` says how many machines it survives.

**Test.** `Placement.AMachineThatWasReplacedWhileItRebootedGetsItsSeatsBack`, `Placement.AddedMachinesTakeSeatsFromCrowdedOnes`.

**Cost.** A host that was away for over 10 s has its pages copied twice: away, and back.
