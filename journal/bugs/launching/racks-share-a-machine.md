# With racks, a shard's keepers shared a machine

**Found by** an independent test of the keepers.

**How it showed.** Ten hosts of four slots in two racks. One host was lost, and 14 of 256 acknowledged writes with it.

**Cause.** First seats, replacements, the choice of three keepers for a save, and `status` all went by the domain alone. With `domain=`, a host's
slots are neighbours in its rack, so they got the seats of one shard.

**Fix.** Crowding is now counted by machine first and by domain second, in one place (`keeping/crowding`). First seats are part of the stored
format and stay as they were. A steward whose shard is whole moves one seat at a time until no host would do better, which also mends old
clusters. A shard is not whole while such a host answers. Better first seats for new clusters were rejected: a host that has lost its
folder writes its description anew, and could not tell which rule its cluster was made with.

**Test.** `Placement.TwoRacksOfMachinesWithSeveralSlotsSurviveAnyTwoMachines`, and `Placement.AfterAnyHistory*` (300 histories passed).

**Cost.** Up to four more resets for each shard after formatting with racks. A shard that has pages stands still while one keeper's share is copied.
