# A load would not fall back to an earlier build's copy

- **Found by:** An independent tester of archives.
- **How it showed:** With a damaged newest copy, `--resume` found no copy, though the one before was whole.
- **Cause:** The loader took only copies with the newest one's command and build.
- **Fix:** It takes the newest one's ancestors: those of the same job, or with `--resume` any.
- **Test:** `archive.going_on.checks`.
- **Cost:** None.
