# A program was killed when only its node was paused

- **Found by:** the project's own trials of the guard: 1 reader of 200.
- **How it showed:** Where the guard fails safe, a pause of the node alone sometimes killed the program.
- **Cause:** The kill was called off only once every thread had run its handler, within a twelfth of a lease. A thread
  that waits for a processor, or in the kernel, does not.
- **Fix:** A thread that has the signal pending and not blocked counts as stopped, since it parks before its next
  instruction. The guard's own thread must still get a processor in that time.
- **Test:** `Guard.ThatFailsSafeSparesAProgramWhoseThreadIsOnlyLateToPark`.
- **Cost:** None.
