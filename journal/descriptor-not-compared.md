# A job resumed with other bytes on a descriptor

## zsh's `<(command)`

- **Found by:** An independent tester of the launcher's fixes.
- **How it showed:** Under zsh, a job resumed with another `<(command)` and ended with status 0. A restarted rank that read it ended the job.
- **Cause:** Only pipes from 32 on counted as the job's own. zsh counts from 11 up.
- **Fix:** zsh also names them `/proc/self/fd/N`, where scripts that share a pipe write `/dev/fd/N`. Such a name from 11 on now counts.
- **Test:** `launch.input`: the cases with `AS_ZSH`.
- **Cost:** Two jobs that are both given one pipe under such a name may both get the same bytes of it.
