# A launcher moved the offset of a list that its caller was reading

Status: replaced by [continue-only-when-asked.md](../../continue-only-when-asked.md): inputs are no longer watched, compared or relayed.

- **Found by:** An independent test of the launcher's fixes.
- **How it showed:** `while read p; do fdsm run ... & done <list` ran some lines twice, although no program read its input. A standard input
  of 200 GB, of which the program read the end, kept the launcher from ending.
- **Cause:** Every attempt rewound the descriptor that the launcher shares with its caller. The launcher summed a file up to wherever the
  offset stood.
- **Fix:** The first attempt gets it as it stands, and later ones a descriptor of their own. The sum ends at 1 GB, and pieces of the rest
  are compared, as for any large input file.
- **Test:** `launch.input`: `test_a_job_does_not_move_the_list_that_a_loop_around_it_reads`. The large file has no test of its own.
- **Cost:** It caused [restart-leaves-callers-offset.md](restart-leaves-callers-offset.md).
