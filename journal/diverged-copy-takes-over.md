# One node from a copy of the cluster overwrote the original's block

**Found by** an independent tester of the operator's tools.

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

**Found by** a later tester, and the second case by reading the code.

**How it showed.** The original was ahead only by resets of a running cluster: the copy's era was adopted, and a restore gave zeros. And if the copy was ahead, but the original's nodes had stopped
at different times, some shards became the copy's although `status` said `diverged`.

**Cause.** Two copies give their starts the same count, so chance decided which was the "later". And the refusal wanted three keepers that were unaware of the start, or three with the very same record; two of each were not enough.

**Fix.** One test, `Reset::out_of_line`, says whether a keeper's disk contradicts the start that the view names, in either way. Three such keepers close the shard. The era of any one of them is left out.

**Tests.** `test_nor_does_it_if_the_original_is_ahead_only_by_resets` and `test_a_copy_that_is_ahead_is_refused_although_the_others_stopped_at_different_times`.

**Cost.** None.

## A copy that has replaced two keepers

**Found by** an independent tester of the fixes above.

**How it showed.** `status` said `diverged`, yet 19 of 64 shards opened on the copy's record, and the original's writes to them were gone for good.

**Cause.** `Reset::out_of_line` excuses a seat that is younger than the start, since a newcomer can miss the reset that seats it. So only two keepers spoke against the copy.

**Fix.** A shard also stays closed if four keepers with their disks are out of line or have never sealed for their seats. Three sealed for any true view, so stops, power cuts and replacements cannot bring that about.

**Test.** `test_a_copy_that_has_replaced_two_keepers_does_not_change_the_original`.

**Cost.** A shard is refused if two of its disks go back in time while two other keepers have both missed the resets that seated them. The disks then look just as they do beside a copy.

## Still open: a start that was cut short

**Found by** the same tester.

**How it showed.** The original's last start was killed between seals and records. Then up to 39 of 64 shards opened on the copy's record, in 4 of 9 runs.

**Cause.** `Reset::out_of_line` takes any seal with a higher number for knowledge of the copy's start. By reading, a keeper with an empty disk leaves a like gap in the case above, since it says nothing against the copy.

**Why it is open.** Two power cuts leave the same seals and records without any copy: one after a start's first record, and one after the next start's seals. A fix must store more, such as
whether a start opened, or which record it followed from.

**Test.** `copy-takes-over`.

## Still open: a folder that is swapped into a running cluster

**Found by** the same tester.

**How it showed.** One node of five was stopped, and at once started on the folder of a used copy. It was reported as `diverged`, and emptied. In 3 of 60 runs, one shard had lost its acknowledged writes and
its checkpoint, and served as usual. That happened in none of 68 runs with the cluster stopped, and none of 6 with 3 s between the node's stop and start.

**Cause.** Inferred, not traced: the gap above. The node's leaving starts resets, and one that has its seals but no records is abandoned when the copy's higher view arrives.

**Test.** None of its own. `copy-takes-over` has the start that was cut short.
