# A process whose `main` ended with `pthread_exit` never exited

- **Found by:** an independent test of the library.
- **How it showed:** The job hung, and the rank ignored `SIGTERM`.
- **Cause:** libc exits with the last thread, and counted the library's.
- **Fix:** The thread that watches the node looks twice a second, and has `exit(0)` called once only the library's
  threads are left.
- **Test:** `Threads.TheProcessExitsWhenTheProgramsLastOneHas`.
- **Cost:** Two wake-ups a second for each handle.
