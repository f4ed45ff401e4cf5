# A copy erased a write that came just after the block was found empty

- **Found by:** Reading the fix of [an erased block](written-block-erased.md), and then repeated with a launcher that was held before it began its job.
- **How it showed:** Another program's write was confirmed, and the load of the copy then erased it. A cluster that the launcher had just formatted was not checked at all.
- **Cause:** The block stayed open between the check and the erasure.
- **Fix:** `ReserveBlock` closes it. The launcher has every node save its writes, and checks again. A run that ends opens the block, as for any job that has no checkpoint.
- **Test:** `archive.going_on.loads`, and the new event in `job.record`.
- **Cost:** One change of the record, one flush and a second look at an empty block, for each load of a copy.
