# A cut forced O_APPEND, which garbled records

- **Found by:** An independent tester of protected variables and kept files.
- **How it showed:** With a file opened before the restore, only 20 of 40 unformatted records could be read, and 40 of 80 direct records were misplaced.
- **Cause:** libgfortran remembers its offset, so a cut set `O_APPEND`. But the runtime seeks back to fill in a record's length, and direct access names places.
- **Fix:** A cut leaves flags alone. It seeks each descriptor, and sets the offset and the length in the unit's own record.
- **Other options:** By reading: `fseek` leaves what `INQUIRE` says of size and position stale, and `ENDFILE` would cut off another rank's new rows.
- **Test:** `output.faults.fortran`; `output.writers`, `test_fortran_ranks_put_their_rows_*`.
- **Cost:** The library now knows five more words of libgfortran's records. Only gfortran 12 was tried.
