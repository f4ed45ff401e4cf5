# A checkpoint garbled a flang unit's unfinished record

**Found by** a tester of the clients.

**How it showed.** A row that was written with `advance='no'` across a checkpoint began with the numbers of an earlier row. The job ended with 0.

**Cause.** flang 22 forgets its buffer at a `FLUSH`, and later writes the whole record again from the buffer's start. Only fdsm had asked for that flush.

**Fix.** The step is refused, with the unit's number. A record that already begins the buffer is unharmed, and passes. Standard output and error pass too, since a garbled row of dots should not end a job.

No true fix was found. No inquiry shows an unfinished record before the flush, and without one the finished records are lost at a kill. `BACKSPACE`, to write the record anew, fails on a unit that is only for writing. So the refusal is the known issue `flang-unfinished-record`.

**Test.** `test_a_row_that_spans_a_checkpoint_is_right_or_refused_and_whole_rows_are_right`, which needs flang.

**Cost.** Up to three inquiries for each open unit at a checkpoint, under flang.
