# After a restart, the script's next command got lines that the job had used

- **Found by:** An independent test of the launcher's fixes.
- **How it showed:** In `{ fdsm run ...; cat; } <list`, `cat` began where the first attempt had stopped. It repeated lines, or missed those that a
  killed rank had buffered. So it did with `7<list`.
- **Cause:** Later attempts read through an offset of their own, so as not to rewind a loop around the launcher, and nothing told the caller's.
- **Fix:** `launch/callers_offset` keeps the caller's descriptor. At each further restart and at the end, it moves that to where the ranks stand, if
  they have read and the caller's has not moved meanwhile. A loop's list is therefore never moved by a job that does not read it.
- **Test:** `launch.input`: `test_the_next_command_gets_no_line_that_a_restarted_rank_has_read`.
- **Cost:** Two descriptors for each such file. A launcher that is killed outright cannot move the offset.
