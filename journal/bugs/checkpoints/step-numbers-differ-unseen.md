# Ranks could give `fdsm_step` different numbers between checkpoints

- **Found by:** the developers.
- **How it showed:** Ranks that were at different points of their loops took a checkpoint together, if their numbers happened to agree at that call.
- **Cause:** Only the numbers of the first step and of checkpoints were compared.
- **Fix:** Each step adds a digest of its number to a word in the channel. The node sums those over the rank's processes, and ranks compare the sums
  in the meeting of a checkpoint that is due. Numbers after the last such checkpoint are not compared, and nothing that is saved depends on them.
- **Test:** `test_nor_are_numbers_that_have_differed_and_agree_again` in `job.steps`.
- **Cost:** A hash and an atomic addition for each step. No message grows.
