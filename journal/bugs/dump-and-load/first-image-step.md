# An image of 0.1.0 loaded with a step that nobody had checked

**Found by** the project's own review, and shown by an independent test of the operator's tools.

**How it showed.** An image taken at step 12 said step 10, and the job that went on from it did two steps twice.

**Cause.** 0.1.0 gave each image its last checkpoint's step. The load trusted that, and only warned.

**Fix.** Such an image needs `--step`. The refusal names the step that it holds.

**Test.** `test_an_image_of_format_1_loads_only_with_a_step_that_is_given` in `tests/dump/test_steps.py`.

**Cost.** Scripts that load such images need the option.
