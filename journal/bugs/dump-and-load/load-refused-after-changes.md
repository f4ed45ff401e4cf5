# A load was refused only after it had changed the block

**Found by** independent tests of the operator's tools and of clients' histories.

**How it showed.** After a job that had failed, an image overwrote the block and was then refused, with any option. `load --restore` of raw
bytes restored, and was then refused for want of `--step`.

**Cause.** The last checkpoint is refused while pages may be lost, and nothing asked that beforehand. Options took effect before all checks were made.

**Fix.** Every check comes first. An image replaces every page, so it gives up lost ones, and also finishes an erasure that was cut short.

**Tests.** `test_an_image_loads_after_a_job_that_failed`, `test_one_array_loads_into_a_failed_jobs_block_as_it_stands` and
`test_a_load_that_is_refused_has_not_restored` in `tests/dump/test_whole_loads.py`.

**Cost.** None.
