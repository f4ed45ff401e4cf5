# Fortran ranks that shared a kept file wrote over each other

- **Found by:** An independent tester of protected variables and kept files.
- **How it showed:** Two ranks wrote in turn with `position='append'`. 36 of 40 lines were missing, with no fault.
- **Cause:** Such a unit seeks to the end once, and has no `O_APPEND`.
- **Fix:** The library sees each `OPEN` of a kept file, and asks the unit for its position. An `Appender` then sends what it adds to the true end, and a record's length to where that record lies. A record that others' output has come into counts as a failed write.
- **Other options:** On paper: a lasting `O_APPEND` garbles unformatted records. A refusal at checkpoints misses a unit that is closed at each step. Telling appenders from direct access by whether they meet zeros fails when two write at once.
- **Test:** `output.writers`, `test_fortran_ranks_append_*` and `test_a_fortran_record_*`.
- **Cost:** Seven more system calls for each buffer that such a unit writes. Ranks that both ask for `position='append'` and give `pos=` in one file are refused.
