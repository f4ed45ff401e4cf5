# A store after a restore had timed out could be undone by it

**Found by** the project's own review.

**How it showed.** Only the manual said that a rank must store nothing until it has repeated the call.

**Cause.** The call goes on without its rank, and a restore did not hold stores back.

**Fix.** While a rank is absent from a checkpoint or a restore, its node holds all stores back until that is over.
While another rank of the node has yet to come, only the absent rank's own stores and writes are held: its processes get no writable page.
Taking the arrival back instead could keep ranks with short timeouts from ever meeting.

**Test.** `Gathering.AStoreAfterATimeout*`, `Gathering.SoItDoes*`, `Gathering.SoDoesAWrite*`.

**Cost.** None for a program that follows the manual.
