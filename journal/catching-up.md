# When a keeper has caught up

Status: current.

**Problem.** Three healthy keepers must be able to serve any page of their shard. Seed 861485 at 47a9838 had three that
counted, and none had one page's bytes. They were saved on nodes 0, 4 and 7. Node 7 was replaced, and its successor
counted as soon as it had the list of versions. Then 0 and 4 went away before the background copying reached that page.
The simulator had excused wiped keepers until their shard was whole, but not newcomers, which was the only reason that it
showed.

A save goes to three of five, so no keeper has everything. What must hold is that **at most two keepers that count lack
any one version**. Only a wipe or a replacement can make it three.

| option | verdict |
| --- | --- |
| Vote on the list, and call the keeper healthy later | What there was. Never a wrong answer, and the rest of the shard serves. But a reset can go on, and unseat keepers, without ever seeing the bytes |
| Copy before the shard opens | Seconds of standstill for each failure, against a bound of 2 s. Used only when all five are needed anyway, or a working keeper retires |
| Admit at once a keeper that has every version with under three copies | An intact keeper lacks two fifths of what an absent one had, so this would almost never apply. Not built |
| Open without it, and admit it when every version is on three | Chosen. It needs no second reset, and when no copy is missing, as after a plain restart, it is admitted with the opening |

The price: while copies are being made the shard has one keeper fewer to lose. A version that no keeper has does not
hold up admission, or one lost page would cost the shard its keepers one by one. The simulator now makes no exception
for any keeper that counts.

## A replacement that is cut short

If two keepers died after a replacement's record went out, nobody could tell whether the old set or the new was in force,
and the shard waited for an operator. *Wrong guess:* that nothing could be done, since counting the newcomer is unsafe.
It is unsafe alone: the keeper that left and the two that are missing could be serving the old set. But the two survivors
are a quorum of the new set with the newcomer, and of the old with the one that left. So the newcomer counts once that one
has promised too. The stored view does not say whom it replaced; the newcomer remembers, and it must have run without a
break anyway. A fault aimed at this moment takes the path in 872 of 80,000 storms.

If the keeper that was being replaced is dead too, three are gone, a page may be, and the shard still waits.

## What the aimed fault and the stricter check found

| find | how often | fix |
| --- | --- | --- |
| A newcomer whose disk had been wiped long before crashed ahead of its first record, and was counted as a third lost disk for ever | 1 in 80,000 storms | It stores a mark when it takes the seat |
| A reset chose an unacknowledged save that only one keeper had, whose disk then could not read it | 1 in 80,000 | A keeper that cannot read a version stops keeping |
| A reset that began with three keepers waited for a slow disk among them, although a fourth had come back | 1 in 12,000 | One that counts may join late |

## Copying under load

With 400 nodes at peak load, clients beside the keepers that made copies waited 2 to 10 s behind full links. The copying
asked again after a tenth of a lease, and then sent to every keeper that lacked the page, so a queue of 150 ms multiplied
its traffic. In the background it now waits a lease, or three times what copies lately take, and keeps 48 in flight in
place of 128 while they are slow. Only the first of these is checked, and only in the simulator.

## Two waits that no protocol can avoid

**A power cut needs all five** (`power-cut-needs-all-five`). Take four keepers that are back, A to D, with E away. In one history the last save went to A, B and E, and A
and B were then put back from copies made just before it. In another there was no such save. The four disks are the same byte for byte, so whatever serves in the
second history gives a stale value in the first, which has only the two losses that are allowed.
Only something that cannot go back with the disk could tell the two apart. A restarted keeper is therefore not healthy until it has caught up, and
`fdsm cluster forget` is how an operator says that E counts as one of the two losses.

*Tried:* a start by any four keepers that have their disks. `Starts.FourSoundDisksDoNotServeWithoutTheFifth` tells the first history, and with that change the read gives zero for an acknowledged 7, for good.
The change is kept as the planted bug `cold-reset-by-four-disks`. Nor can C and D have noted anything that helps: A, B and E must be able to save while C and D are cut off, and a keeper that is cut off just before
the power goes has the same disk as one that is not. Saving on four would close the gap, but stop all writes when two hosts are down.

**A replacement with three of its six hosts dead** (`replacement-cut-short-waits`). Say N replaces L beside A, B, C and D. Before, {C, D, L} must be able to serve without the others; afterwards
{A, B, N} must. The two have no host in common, so they must never both be able, and neither can tell dead hosts from a partition. Every step of a protocol changes one host's state, and so what
only one of the two can do. So some moment lies between the first losing that ability and the second gaining it, and three deaths at that moment stop the shard. More phases only move it. It serves
again when any of the three returns.

L need not be among the dead: with A, B and N out of reach, {C, D, L} wait too, once one of them has recorded the replacement. A review of the simulator's checks found that
in 3 seeds of 22,000, which a check had excused (`Keepers.ThreeOfTheOldSetServe*`). It excused any run in which one of the three healed keepers ended up unseated or not caught up.
Now the replacement must have been sealed before they were healed.

*Tried:* letting {C, D, N} serve without L's promise, which is the planted bug `newcomer-counts-alone`. They cannot tell it from the history in which {A, B, L} serve the old set beyond a partition.
A step through a set of four or six only renames the moment. During a replacement the page has six hosts, and any four of them that are healthy do serve.

*Not built:* if the replacement's steward is C or D and has run without a break, it knows that it never opened, so {C, D, L} could take the replacement back. That shortens no wait when the steward is A or B,
and it needs L to remember whom it has promised, and a record that undoes another.
