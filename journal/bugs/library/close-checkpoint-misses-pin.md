# A checkpoint that closely followed another missed a pin

**Found by** the project's own review of [raw calls](../../containing-raw-calls.md).

**How it showed.** A process registered a part of the block with io_uring just after a checkpoint, and its next one was taken.

**Cause.** The look for pins was limited to a fiftieth of the process's time.

**Fix.** Every checkpoint looks.

**Test.** `client_pins`.

**Cost.** A system call for each open descriptor, twice in each checkpoint.
