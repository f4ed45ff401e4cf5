# A saved page turned to zeros after a reset

- **Found by** an independent test of pages and checkpoints.
- **Showed as** 511 words of a page reading zero for everybody, and being saved so, after a store to its other word. It took a
  reset (a restore, a failure or a new seat) and a contended page or lock, but no fault.
- **Cause.** Told that some page is about to come, `SharedPages::expect_page` fills the place of every absent page that a thread
  waits to write. A page that lies aside through a reset is absent too, but its place has the bytes that are revived afterwards.
- **Fix.** Only vacant places are filled. The node stops rather than free a place whose bytes are wanted, discard a page that it
  does not hold, or take up one that was counted as spare.
- **Test.** `PagesAside.KeepTheirBytesWhenRoomIsMadeForAComingPage`.
- **Cost.** A look-up for each discarded page.

A node also stops at a grant that is older than a version that it has seen. The same check on copies was tried, and failed 10 of 2,875 seeds that are right:
a reader relays the same bytes under their earlier number, and a copy in passing may be overtaken by the node's own later write.
