# A restarted rank 0 found its input used up

- **Found by:** An independent test of the launcher.
- **How it showed:** `fdsm run -- ./model < input`, with one rank killed, ended with status 0 and other bits.
- **Cause:** Each attempt got the launcher's descriptor at the offset that the last had left. On another host it got that
  launcher's input.
- **Fix:** `launch/input` rewinds a file and replays a pipe. It only peeks at the pipe until the rank has read, so a `while read`
  loop around `fdsm run` keeps its lines. The job record has a digest of the input before rank 0 can read any. A host that lacks
  that input gives rank 0 a pipe with one NUL in it, and ends the job if that is taken, so a program that never reads is free to
  move.
- **Test:** `launch.input`.
- **Cost:** One more change of the record in each run. A piped input comes in pieces of 4 KiB, and delays the start by 0.2 s if
  its writer keeps it open.
