# Loads saw half of a write

- **Found by** an independent test of the library.
- **Showed as** a new first word and an old last word, loaded on the node where a one-page `fdsm_write` was applied.
- **Cause.** `SharedPages::update` rewrote the page word by word while it stayed mapped. Only explicit reads have the sequence
  number.
- **Fix.** If more than one word changes in a page that is mapped, it is taken from the processes for the change. That covers
  writes that other nodes have sent, too.
- **Test.** `Paging.LoadsNeverSeePartOfAnUpdate`.
- **Cost.** A hole and a local fault for each such write.
