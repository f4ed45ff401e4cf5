# A replacement waits for hung disks, although three keepers are healthy

- **Found by:** The simulator, in seed 294732022575 at 2c39de2: "three healthy keepers did not serve".
- **How it shows:** A keeper is retired. The disks of two other keepers and of the newcomer take seconds for each sync. The shard waits for them. Nothing is lost.
- **Cause:** The reset needs three of the new set, and the retired keeper is not one of those. `Reset::call_off_replacement` helps only once three that stay have sealed.
- **Fix:** After half a lease, the steward also has the retired keeper seal. If that completes a quorum of the old set first, it calls the replacement off. No record names the new set by then.
  A plain time limit was not built: where all disks are slow, no keeper could ever leave.
- **Cost:** While those disks hang, the retired keeper stays, and each new try stops the shard for half a lease.
- **Once the record had gone out,** the shard still waited. If that has lacked one vote for half a lease and the leaver has sealed, the steward now withdraws it: only it could have opened it.
  It spreads a view of the old set with the very next generation, so that any reset which has built on the record prevails.
  That rests on two other fixes. [Stored moves](absent-keeper-vouches-for-backups.md) keep the withdrawn record from opening after a power cut, and [the leaver](leaver-counts-for-both-sets.md) counts for only one set.
  It [does so once](slow-disks-and-idle-keepers.md), and [leaves no page to the newcomer](withdrawn-record-strands-page.md).
- **Test:** `KnownWaits.ARetiredKeeper*` and the next, and the planted bugs `replacement-awaits-hung-disks` and `record-awaits-hung-disks`.

## Two crashes that are found in turn

Seed 396120850270 has 66 hosts and a lease of 0.4 s. A writer and a reader of one hot page crash at once. The page comes after 0.35 s, when the writer's lease has run out.
Its new owner then waits another 0.21 s before it has the reader evicted, although that lease has run out too. The write takes 0.563 s, and the simulator allows 0.533 for two crashes at once.
The trace shows that the reader's request had stood in the page's queue meanwhile, and was then served.
An owner now asks the keepers about its last one or two readers after a sixth of a lease, and not a half. They still evict nobody whose lease runs, so that costs at most ten messages a tick.
Asking so soon about all readers would add to an overload. `KnownWaits.AReaderThatDied*` tells the story.

## How often

800,000 fresh seeds at 2c39de2 had three failures, and no wrong answer: those two, and seed 954700302622, which also has replacements beside three slow disks and was not traced further.
All three have the workload `clients`, in which nothing is lent. So about one run of the tests in 120 met such a seed.
With both fixes put into 2c39de2, all three pass. The 800,000 have not been repeated.
