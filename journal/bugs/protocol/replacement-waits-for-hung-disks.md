# A replacement waits for hung disks, although three keepers are healthy

- **Found by:** The simulator, in seed 294732022575 at 2c39de2: "three healthy keepers did not serve".
- **How it shows:** A keeper is retired. The disks of two other keepers and of the newcomer take seconds for each sync. The shard waits for them. Nothing is lost.
- **Cause:** The reset needs three of the new set, and the retired keeper is not one of those. `Reset::call_off_replacement` helps only once three that stay have sealed.
- **Still open:** No fix was built. A steward could drop a replacement for which nobody has sealed, and reset with the old set.
- **Test:** `KnownWaits.ARetiredKeeper*`, expected to fail. Without the retirement, the same writes are served.

## Two crashes that are found in turn

Seed 396120850270 has 66 hosts and a lease of 0.4 s. A writer and a reader of one hot page crash at once. The page comes after 0.35 s, when the writer's lease has run out.
Its new owner then waits another 0.21 s before it has the reader evicted, although that lease has run out too. The write takes 0.563 s, and the simulator allows 0.533 for two crashes at once.
No fix was built, and no story tells it.

## How often

800,000 fresh seeds at 2c39de2 had three failures, and no wrong answer: those two, and seed 954700302622, which also has replacements beside three slow disks and was not traced further.
All three have the workload `clients`, in which nothing is lent. So about one run of the tests in 120 will meet such a seed.
