# Four waits beside three healthy keepers

Status: current.

Each of these waits although three of a shard's keepers work. For each there is a second history, which those keepers cannot tell from the first,
and in which going on loses an acknowledged write. Every such history stays within the promise that two disks may be lost or go back in time. So the waits stay, as known issues.

The keepers are A to E. A replacement puts N in the place of E.

## After a power cut, four wait for the fifth

A write is saved on A, B and E. All lose power, and A and B come back with older disks. A to D now hold exactly what they would if the write had never been made.
`KnownLimits.AfterAPowerCutTheFifthKeeperMayHaveTheOnlyCopyOfTheLastWrite` tells that story, and the planted bug `cold-reset-by-four` goes on. So does `spec/seats.pml` with `NO_FIFTH_KEEPER`.

Four would be enough if every save went to four keepers, but then two dead hosts would stop all writes. They would also be enough if no disk ever went back in time, which no keeper can check.

## After a power cut, five wait for three other hosts

C, D and E are replaced by three others, and a write is saved. All lose power. Every host but those three comes back with a disk from before the moves, and only two of those are present keepers.
They hold exactly what they would if nothing had moved, however many they are. So no note on other hosts can shorten the wait.
`KnownLimits.AfterAPowerCutAnyThreeOtherHosts*` tells that story. The planted bug `three-silent-hosts-passed-over` goes on, and so does the model with `NO_THIRD_ANSWER`.

Only a rule on where seats may go can shorten it. There is one for machines: see [the bug](bugs/protocol/dead-machine-blocks-start.md). With five or six machines, two must be able to hold three seats, or two dead ones could not be replaced.
With 4, 4, 1 and 1 nodes, each large machine must be able to hold three, or the other could not be replaced. So a start waits for one that was replaced: it may have come back and taken over,
and the two small ones may have gone back in time. `KnownLimits.AfterAPowerCutThatMachine*` tells that story. Barring a replaced machine from a third seat would be safe, but only if the bar were never lifted.

A rule that kept each shard within two groups would help large clusters. But a shard follows its writer into any group, a seat at a time, and released folders obey no such rule.

## A checkpoint waits for a shard that nobody uses

Three of its keepers are silent. They may be cut off and not stopped, and then they serve a writer on their side, who has not heard of the checkpoint.
A write made after the checkpoint has returned would be part of it, and would survive a restore. `KnownLimits.ACheckpointHasNoLaterWriteOfKeepersThatWereCutOff` tells that story.

A list of the shards in use would settle it, but then the first write to any shard would wait for the keepers of that list. That only moves the wait.

## A replacement is cut short, and three of the six are out of reach

- C, D and N are left, and no opening has reached N. The record may never have been chosen, and A, B and E may be serving the old set.
- A, C and E are left, and A and C have the record. With B as steward it may have been chosen and opened, and B, D and N may be serving the new set.

The two sets have majorities with no host in common, so one of the two sides must wait, and neither knows what the other has heard.
In `KnownLimits.ThreeOfTheNewSetWait*` and `ThreeOfTheOldSetWait*` the other side does save a write meanwhile.
