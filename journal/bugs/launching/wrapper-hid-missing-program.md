# A wrapper hid a missing program

- **Found by:** The developers, and again by an independent tester of files.
- **How it showed:** Without `--continue`, `sh -c './missing | tee log'` gave status 0.
- **Cause:** Nothing loads the library, so the wrapper's status counted.
- **Fix:** A run ends with 1 if a rank has never attached, and was a shell or has run other programs. The other ranks may finish first.
  Failing every run with such a rank was set aside: nothing can hide the status of `fdsm run -- true`, which users give to try a cluster.
- **Test:** `launch.wrappers`.
- **Cost:** A script that does not use the block now fails. A driver that is no shell, and does not even try to start its program, still gives its own status.
