# A log was set aside because its identity file was missing

- **Found by:** An independent test of the operator's tools.
- **How it showed:** `identity` was removed on all five nodes. After one start it was put back, and the cluster served zeros with status 0.
- **Cause:** A folder with no `identity` was taken for blank, and its log became `log.damaged`. The file that came back then called the new, empty log a founder's.
- **Fix:** The witness shows whose log it is, as it does beside a damaged `identity`, and the log is kept. With no such witness the node refuses to start, and changes nothing.
- **Tests:** `InFolder.AnIdentityThatIsPutBack*` and `InFolder.ALogOfUnknownOwner*`. `EachFile.ItsLossIsNoticed` now wants the log kept when `identity` is lost.
- **Cost:** A folder that has lost both `identity` and `witness` must be emptied by hand.
- A founder's `identity` that is copied by itself into a folder that has since started blank still makes that look like a disk that has gone back in time.

## With the log missing too

- **Found by:** An independent test of that fix.
- **How it showed:** `identity` and `log` were missing on all five nodes for one start, and were then put back. A dump gave zeros, with status 0.
- **Cause:** The start wrote a new witness, under whose salt the log read as empty.
- **Fix:** A folder with its own witness and neither of those files is refused, and left alone.
- **Test:** `InFolder.AWitnessByItselfIsRefusedAndLeftAlone`.
