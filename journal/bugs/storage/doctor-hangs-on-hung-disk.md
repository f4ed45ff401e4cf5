# Doctor hung on a hung disk

**Found by** an independent tester of the core.

**How it showed.** With a node's data on a frozen file system, `fdsm doctor` never ended, and never named the disk.

**Cause.** It timed syncs there with no limit.

**Fix.** Each disk is checked by a child process, which is given 10 s. So is the way to each node's data, since a hung server answers not even `stat`. A thread would not do: one that waits for a frozen file system keeps its process from exiting.

**Test.** `folders`: `test_doctor_names_a_disk_that_hangs`.

**Cost.** That child stays until the disk answers.
