# The manual's gzip example gave an unreadable file

- **Found by:** An independent tester of protected variables and kept files.
- **How it showed:** After one kill, gzip gave 0 of 40 lines.
- **Cause:** `Z_SYNC_FLUSH` leaves a member open, and the restart began another inside it.
- **Fix:** A restore ends the last member, with the checksum that zlib computes. A header that this process has already written, as Python's `gzip.open` does, is put back after that. The manual now uses `Z_FINISH`, which also lets a process go back. Python's `bz2` and `lzma`, whose flush does nothing, get a new compressor, and so a new stream. Their settings cannot be read, so that has the default ones. lzma's older formats have no rows of streams, and are refused.
- **Other options:** Changing only the manual would have left programs that follow the old one, and Python's `gzip`, wrong.
- **Test:** `output.faults.c` and `output.faults.python`, `test_gzip*`; `output.buffers`, `test_a_compressor_*`.
- **Cost:** A restore reads a kept gzip file through, and loads libz for that. It is refused while the process's own compressor holds data that the cut would remove.
