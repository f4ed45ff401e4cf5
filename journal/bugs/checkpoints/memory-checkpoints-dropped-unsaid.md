# Nodes dropped their memory checkpoints, and told nobody

**Found by** a tester of pages.

**How it showed.** The ranks read through more than `--memory`. A kill then cost 112 steps in place of three, and no log had said a word.

**Cause.** A node whose pages left too little room dropped every portion. The job went on spacing its synced checkpoints as if those served.

**Fix.** The node logs the drop, and tells each portion's maker, whose next meeting then takes a synced checkpoint. The pacer counts one in memory only if it has lasted until the next meeting. Shedding clean copies first was left out: a job that reads that much would fetch them again at each step.

**Test.** `MemoryCheckpoints.OneThatAHolderHasDroppedIsFollowedByASyncedOne`.

**Cost.** A message for each dropped portion. A job that is short of memory takes more synced checkpoints.
