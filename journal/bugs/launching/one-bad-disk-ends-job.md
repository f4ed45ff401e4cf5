# One host's dead or hung disk ended or hung the whole job

**Found by** an independent tester of the keepers.

**How it showed.** After one disk of seven had died, the next restart ended every host with 127: "cannot write rank-2.pid". With a hung disk,
all ranks finished and no host ever exited.

**Cause.** The thread that looks after the ranks wrote and removed their pid files itself, and a failure to write one counted as a missing program.
The end of a run also waited for the job's note.

**Fix.** Files that only inform are changed on another thread, and may fail. The launcher waits 5 s for that, and not again until the disk has caught up.

A sibling needed more. If the node's socket has gone with the folder, ranks cannot attach, and every attempt would be placed there again.
Such a node is now ended when ranks are to start, so the job goes on without it.

**Test.** `launch.bad_disks`.

**Cost.** A short-lived thread for each change of such a file. A hung disk delays the first restart by 5 s, and its own host exits only once the disk answers.
