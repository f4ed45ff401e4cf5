# A checkpoint with a timeout never let a helper's section in

- **Found by:** an independent tester of the core.
- **How it showed:** A job hung if one rank waited for another's helper thread, and that rank repeated its checkpoint every 5 s.
- **Cause:** Each repeat began the 24 leases anew.
- **Fix:** They count from the first call.
- **Test:** `Gathering.ItIsAlsoIfTheCallTimesOutAndIsRepeated`.
- **Cost:** None.
