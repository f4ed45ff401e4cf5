# A kept zstd log was unreadable after a clean stop

- **Found by:** An independent tester of the clients. The release has it too.
- **How it showed:** A log from Python's `compression.zstd` could not be read after `--continue`, with status 0.
- **Cause:** The checkpoint ended within a frame, and the next run began a new one there. LZ4 had the same fault.
- **Fix:** The binding ends a `ZstdFile`'s frame. For any other writer, the checkpoint walks the file's frames, and is refused if the last is open.
- **Other options:** Ending the frame at the cut, as for gzip, needs its checksum, and would hide the lines that the compressor still held.
- **Test:** `output.buffers`, `test_a_checkpoint_within_*`. `ZstdFile` needs Python 3.14, and was run with the tester's script.
- **Cost:** One small read for each checkpoint, and one for each new block of such a file.
