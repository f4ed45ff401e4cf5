# A dump never ended beside a program that takes checkpoints

- **Found by:** An independent test of the operator's tools.
- **How it showed:** "gave up after 5 tries: jobs keep starting", on a cluster that never had a job.
- **Cause:** Any checkpoint made a try void, since a load ends with one.
- **Fix:** The count of loads tells those apart. An image that a checkpoint has overtaken has no step.
- **Test:** `dump.meanwhile`: `test_a_dump_goes_on_beside_checkpoints_outside_a_job`, with `test_but_it_reads_again_after_a_load`.
- **Cost:** None.
