# A phase was refused though no restart could have mixed it up

- **Found by:** the developers, in a review of the refusals.
- **How it showed:** A phase set its variable once, and made further steps after its last checkpoint. The next phase's protection of that name was
  refused.
- **Cause:** A value that had not changed since the checkpoint passed for one that was saved at the phase's last step.
- **Fix:** The step is compared too.
- **Test:** `Names.test_it_can_if_that_one_has_made_a_step_since`.
- **Cost:** None.
