# A restore could give back a store from after its checkpoint

**Found by** the simulator, in one of 886,000 seeds: 418766338871 at 009e1c2.

**How it showed.** A node stopped with "a page changed while it lay aside". That check covers only owned pages that were left in place. A page that a program still had mapped is copied, and would have come back unchecked, with the wrong bytes.

**Cause.** An owner had pushed a dirty page to a reader, and was invalidating that copy when the reader's host failed. A recall made it save the page. A page takes its new version only when the round of invalidations ends, but `Release::vacate` cleans it before that, so that the reset can go on. The reclaimer took a clean page's bytes for those of its version, and the restore chose that version.

**Fix.** A page is not set aside until its save has ended.

**Test.** `Pulls.ARestoreUndoesAStoreWhoseSaveWasWaitingForALostReader`, which the planted bug `aside-while-saving` fails. The restore must come in the reset that ends the round: an earlier one drops what was set aside.

**Cost.** Such a page is loaded again, from a snapshot or the keepers.
