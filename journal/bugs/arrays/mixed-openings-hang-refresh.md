# A refresh hung if ranks used different openings of a tile

- **Found by:** the developers.
- **How it showed:** Each rank had opened a tile twice. Rank 0 refreshed the newer opening and the others the older, and all stood still. So they did
  if only one rank restored through a worker.
- **Cause:** Each opening decided for itself whether the meeting of a first refresh was due.
- **Fix:** The node remembers for the rank after which restore it has met, and an opening clears that. Older openings learn of it by a mark in their
  next mailbox, so an ordinary refresh still makes no call.
  An opening of another cut leaves no such mark, as an independent tester showed, so a change of any cut has the node asked too.
- **Test:** `test_only_one_rank_uses_the_newer_opening`, `test_only_one_rank_restores_through_a_worker`.
- **Cost:** One call to the own node for each opening, and two for each first refresh.
