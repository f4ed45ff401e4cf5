# Variables were copied and put back outside the ranks' meeting

- **Found by:** an independent tester who ported MPI and coarray models.
- **How it showed:** A model whose ranks put their edges into each other's protected halos gave a wrong sum after clean stops, with status 0.
- **Cause:** A rank copied its variables when it came to a checkpoint, so a slower neighbour's put was missed. And it put them back after the
  restore's last meeting, over a quicker neighbour's put.
- **Fix:** If any rank has private state, the nodes answer the first call with `take_copies` once all have come, and keep the checkpoint open
  meanwhile: sections stay put off, and the stores of a rank that has timed out stay held. A restore's answer tells the ranks to meet once more. A
  protection that begins after the restore is not collective, so it still needs the program's barrier: nothing can tell a neighbour's put from a first
  value.
  An independent tester then showed that a rank which works on after a timeout gets its later values into the checkpoint. Its own change cannot be told from a
  put, so any change between a timeout and its repeat refuses the checkpoint.
- **Test:** `Neighbours` in `test_open_calls.py`. The simulated job answers both questions.
- **Cost:** One more meeting and call for each checkpoint and restore, only in jobs with protected variables or kept files. A copy that cannot be made
  now refuses the checkpoint in all ranks. The nodes' and the library's protocol versions rise.
