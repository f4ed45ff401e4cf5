# After a refused `keep_file`, checkpoints flushed none of Python's files

**Found by** a tester of the library.

**How it showed.** A plain log lacked the lines from before the checkpoint after a kill.

**Cause.** The binding noted the path before the call, and from then on left the flush to a function that the refused call had never registered.

**Fix.** A call that fails takes its note back.

**Test.** `test_a_refused_file_leaves_the_others_flushed`.

**Cost.** None.
