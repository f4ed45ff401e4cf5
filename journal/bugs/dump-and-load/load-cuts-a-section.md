# A load came in the middle of a lock's section

- **Found by:** a tester of the client library, in a drawn record.
- **How it showed:** A program held a lock and had made one of two updates when an image was loaded. It made the second and unlocked. All calls succeeded, and the next holder found a state that neither order gives.
- **Cause:** The load took only the locks that the image lists.
- **Fix:** It reads the locks' tables and takes every lock in them, first before it closes the block, so that sections can end unharmed, and again afterwards. While the block is being loaded, nodes let no section begin: one could load a page that its node still had, and store to it after the load.
  Fencing the holders, as a restore does, would end programs that have done nothing wrong. A refusal loses nothing.
- **Test:** `dump.sections`.
- **Cost:** Two readings of the tables, or three with locks in use. A load of an empty image then sleeps about 40 times in place of 28, so the tests that cut it at every wait take twice as long, and run in parts. Each lock whose holder has died is taken and given back twice. A program that never releases a lock now keeps loads out, and `fdsm_lock` waits while a load that was cut short keeps the block closed.
