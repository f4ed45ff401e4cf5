# A job was refused its own archive, and another was not told why it waited

- **Found by:** An independent tester of the operator's tools.
- **How it showed:** After 65 runs with no copy, a job was said to have gone on elsewhere. With three blank disks and a rebuilt program, `--continue` waited until it gave up, and never named `--resume`.
- **Cause:** The record keeps 64 legs, and the copy's had been dropped. `can_go_on_from_archive` threw its reason away.
- **Fix:** A copy from before the oldest leg is an ancestor if it is of the same unfinished job. A launcher whose cluster lacks three keepers says why no copy can stand in.
- **Test:** `GoingOn.AncestryBeyondTheLastLegsIsNotTakenOnTrust`, and `archive.going_on.checks`.
- **Cost:** A fork of one job that lies 64 runs back is not seen. The further side would have replaced it anyway.
