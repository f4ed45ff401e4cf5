# A load that failed left its names on the old checkpoint

**Found by** two independent tests: of the operator's tools, and of disks and host changes.

**How it showed.** After a failed or killed `load --replace`, the resumed job made its arrays anew behind the image's names, and ended with 0
and a wrong answer. After a killed first `load --array`, a job found the array, full of zeros.

**Cause.** No restore puts names back, and nothing recorded that they had changed before the checkpoint.

**Fix.** Names change last, and the job record says first whether some are added or all replaced. Going back removes added names. It is refused
once old names may be gone, and the block then stays closed until an image is loaded. Replacing names also voids a dump that has pinned the old checkpoint.

**Tests.** `CutAnywhere` and `test_a_first_load_that_is_cut_short_leaves_no_name_on_zeros` in `tests/dump/test_whole_loads.py`.

**Cost.** A load of a new array fails if another program creates one meanwhile.
