# Output that is still not right

Status: open. Each has a test in `output.known_issues`, unless its own page says otherwise. The fixer of kept files and independent testers found them.

| Known issue | Why it stays |
| --- | --- |
| `piped-log-not-kept` | Two histories were run. A pipeline that picks its file only once the job has ended makes the same calls whether it picks the kept log or another, and only the first may be refused. [Two ways to wait for a relay](relayed-output-kept.md) were built, and failed |
| `buffered-heading-repeats` | Two histories were run. A model that buffers a heading before its restore makes the same calls, and writes the same bytes, as one that buffers a line for each start just after it. Both gave `heading,12heading,3456`, which is right for the second. Running the functions before a first restore was built, and cures the heading. But a model whose function saves its own state then ended with 18 for 21, and one that opens its log after the restore crashed. `fdsm_keep_stream` is how a program says that a function may run so early |
| `hdf5-killed-in-a-write`, with no library | Nothing stands between HDF5 and the disk in such a process. A copy at each checkpoint would cost the file's size, and was not built |
| The same, after a worker's kill | Two histories are in the tests. A worker ends with its file open and overwritten, and its rank takes a checkpoint. Its bytes must stay if they are a plain dataset's (`test_no_undo_file_outlasts_*`), and must go if they are another's that reuses the room. Only HDF5's memory told which. Undoing them was [built, and lost saved records](undone-past-checkpoint.md). A refusal would end the first, which 0.3.0 finishes |
| `pytables-updates-lost` | A flush was [built, and wrote old updates over new ones](../bindings/pytables-rows-not-flushed.md) |
| `rotated-log-repeats-steps` | See [what is left of it](../../kept-prefixes.md) |
| `rotation-joins-periods` | See [the pairs of histories](rotation-was-guessed.md) |
