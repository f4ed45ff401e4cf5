# A new setting undid a retire

- **Found by** an independent test of the operator's tools.
- **Showed as** a third of the block lost. One host of a shared folder was restarted with `cluster up --memory` on a slow disk,
  while `cluster retire` succeeded elsewhere. `status` said healthy, and the three retired hosts' disks were removed.
- **Cause.** Only `add`, `retire` and `forget` took `cluster.lock`. A new setting, a move and a new cluster id each saved the
  description as they had read it earlier.
- **Fix.** All three take the lock, once they know that they have something to write, and read the file again under it. A setting
  is applied to what is there, and a move is planned again. A new id is refused if the host list has changed, since the founders
  were chosen from the old one; the same command then works.
- **Test.** `test_a_new_setting_does_not_undo_a_retire` and its two neighbours in `tests/launch/test_moves.py`.
- **Cost.** These commands wait for a `cluster add`, `retire` or `forget` that is under way.
