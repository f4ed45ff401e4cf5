# Two descriptors that shared an offset got one each after a restart

Status: replaced by [continue-only-when-asked.md](../../continue-only-when-asked.md), which says what a restart does with descriptors.

- **Found by:** An independent test of the launcher's fixes.
- **How it showed:** With `<in 3<&0`, rank 0 read a line from each. After a restart it got the first line twice, and the job ended with 0 and other bits.
- **Cause:** A restart opened each descriptor's file anew.
- **Fix:** The launcher asks `kcmp` which descriptors share an offset, rewinds the lowest, and copies it onto the others.
- **Test:** `launch.input`: `test_descriptors_that_share_an_offset_go_on_sharing_it`.
- **Cost:** None. Where `kcmp` is forbidden, as in some containers, they still part.

## After a takeover

- **Found by:** An independent test of that fix.
- **How it showed:** With `<in 3<&0`, rank 0 moved to a host whose rank had read descriptor 3. It found its input empty, and the job ended with 0.
- **Cause:** Standard input was rewound only if this host had given it to rank 0 before.
- **Fix:** It is always rewound, which does nothing where its offset has not moved.
- **Test:** `launch.input`: `test_so_it_does_if_another_rank_has_read_that_*`.
- **Cost:** None.

## That moved the caller's place in a file

- **Found by:** An independent test of that fix.
- **How it showed:** A `while read` loop started jobs in the background, under a user who could not open the loop's list. It read some lines twice, with no fault.
- **Cause:** A file that cannot be opened anew is rewound through the offset that the caller shares, and that was now done at the first start too.
- **Fix:** Such a file is rewound only once ranks have run on this host. At first that held for every file, and another test showed that rank 0's first attempt then missed a line
  that the caller had read, while its second got it.
- **Test:** `launch.input`: `test_a_caller_that_reads_on_*` and `test_rank_zero_gets_all_of_a_file_*`.
- **Left:** `restart-moves-callers-place`: a restart still rewinds such a file. Rank 0 may have read it, and nothing tells its reads from the caller's.
