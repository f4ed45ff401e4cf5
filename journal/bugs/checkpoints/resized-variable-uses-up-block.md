# Resized variables used up the block

- **Found by:** an independent tester of protected variables and kept files.
- **How it showed:** Four ranks never protected more than 5.3 MB together, and a block of 16 MB was refused as too small.
- **Cause:** Room that a rank had freed stayed its own.
- **Fix:** A rank gives large free stretches to a list of spares in the reserve, which allocations try first. A much larger spare is split only when
  the block is full. The list's page is named in the upper half of a root word, which was zero.
- **Test:** `Room.test_room_that_one_rank_has_freed_serves_another`.
- **Cost:** One atomic when a large variable shrinks to under half.
