# One node from a copy of the cluster overwrote the original's block

**Found by** an independent test of the operator's tools.

**How it showed.** A stopped cluster was copied, and the copy was used. One of its nodes' folders then took the place of the original's, and the whole block became the copy's.

**Cause.** Its records had higher generations. Four keepers without them looked like two that had been away and two that had gone back in time.

**Fix.** Nobody can have been away from a start: a cluster's first reset after a stop is sealed by all five. Each record now names the last such reset in its line. A steward
does not seal if three keepers with their disks have never sealed that one, or share a record that the newer one cannot have followed from. It stops before sealing, so the evidence stays. Three disks that went back
in time look the same, and then the odd one out has the newest data. So the shard stays closed, and `status` names the node and both ways out.

**Tests.** `folders.copies`.

**Cost.** Eight bytes in each view and record.

## A copy that is behind the original

Its node passes for one disk that has gone back in time, which costs no page. But the era on its disk spread with its first batch. If the copy had taken more checkpoints, the keepers then
dropped the original's last one, and a restore gave zeros.

**Fix.** A keeper keeps the era that it finds to itself until a steward has it seal. If three others have recorded a later start of the cluster than it has, the steward says so, and that era is left out: their
record of that start has all that counted. The keeper overwrites its seals before it stores a current record, and a record's own era counts only for its shard. A reset of all five now ends the attempts that were under way after the reports, which bring the era.

**Test.** `test_one_node_of_a_copy_that_is_behind_does_not_move_the_checkpoint`.

## Copies with as many starts

**Found by** a later test, and the second case by reading the code.

**How it showed.** The original was ahead only by resets of a running cluster: the copy's era was adopted, and a restore gave zeros. And if the copy was ahead, but the original's nodes had stopped
at different times, some shards became the copy's although `status` said `diverged`.

**Cause.** Two copies give their starts the same count, so chance decided which was the "later". And the refusal wanted three keepers that were unaware of the start, or three with the very same record; two of each were not enough.

**Fix.** One test, `Reset::out_of_line`, says whether a keeper's disk contradicts the start that the view names, in either way. Three such keepers close the shard. The era of any one of them is left out.

**Tests.** `test_nor_does_it_if_the_original_is_ahead_only_by_resets` and `test_a_copy_that_is_ahead_is_refused_although_the_others_stopped_at_different_times`.

**Cost.** None.

## A copy that has replaced two keepers

**Found by** an independent test of the fixes above.

**How it showed.** `status` said `diverged`, yet 19 of 64 shards opened on the copy's record, and the original's writes to them were gone for good.

**Cause.** `Reset::out_of_line` excuses a seat that is younger than the start, since a newcomer can miss the reset that seats it. So only two keepers spoke against the copy.

**Fix.** A shard also stays closed if four keepers with their disks are out of line or have never sealed for their seats. Three sealed for any true view, so stops, power cuts and replacements cannot bring that about.

**Test.** `test_a_copy_that_has_replaced_two_keepers_does_not_change_the_original`.

**Cost.** None, since [two newcomers can no longer both miss their resets](#a-copy-that-has-replaced-keepers-beside-an-empty-disk).

## A seal with a higher number passed for knowledge of the copy's start

**Found by** the same test.

**How it showed.** The original's last start was killed between seals and records. Then up to 39 of 64 shards opened on the copy's record, in 4 of 9 runs. And one node of a running cluster was stopped, and at once
started on the folder of a copy: in 3 of 60 runs, one shard lost its acknowledged writes and its checkpoint.

**Cause.** A keeper stored only its last seal, so any higher one had to count as "I sealed for that start". A reset that was sealed and never recorded leaves such a seal, and a node's leaving starts resets.

**Fix.** A keeper's seal lists the starts that it has sealed for, and the test is for that very generation. It is a list because a start may have left its record on one keeper only, and others may be cut short after it.
The one that the steward builds on is never dropped from it.

**Tests.** `Starts.*`, and `test_a_copy_does_not_change_an_original_whose_starts_were_cut_short`.

**Cost.** About 20 bytes in a seal.

## A copy that has replaced keepers, beside an empty disk

**Found by** reading the code.

**How it showed.** As with two replaced keepers above, once one disk of the original was emptied too.

**Cause.** The empty disk said nothing against the copy, and it could not be made to: a true view might be known to only three keepers, of which two may lose their disks.

**Fix.** A replacement is called off unless the newcomer or all four others have sealed, so four keepers of any view know its start. A shard stays closed if only one does, whatever the reason.

**Test.** `test_nor_does_it_if_one_of_the_originals_disks_is_empty`.

**Cost.** While a second keeper is away, a replacement is tried again if the newcomer's seal is late.

## Two starts with one generation

**Found by** reading the code.

**How it showed.** In the simulator, a cluster and a copy that had started as often gave their starts the same generation. The shard took the copy's folder for its own, and served the copy's bytes.

**Cause.** Below its counter, a generation had the steward's node and only 16 bits of its incarnation. Copies mostly have the same steward, so one start in 65,536 looked alike.

**Fix.** All 32 bits now come from the incarnation, which leaves one chance in 4,300 million, as with the stamp of a piece in the log. The node's number is not needed: a keeper promises a generation to one steward only,
so of two rivals that drew the same, at most one gets a quorum. Stored generations compare as before, and no format changes.

A separate mark of 64 bits for each start was weighed and dropped. Versions are named by their generation, so those of a copy that is behind would still pass for the original's.

**Test.** `Starts.ACopyThatHasStartedAsOften*`, which failed before.

**Cost.** None.
