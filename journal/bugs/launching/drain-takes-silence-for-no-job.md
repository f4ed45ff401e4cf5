# A drain succeeded although no node had answered

- **Found by:** A tester of the operator's tools.
- **How it showed:** Behind a firewall, or after an upgrade, `cluster drain` said that no job was running and gave 0. The job still had a rank on that host.
- **Cause:** No answer counted as no job. `fdsm stop` said the same on a host whose nodes were down, and `fdsm job` called such a job interrupted.
- **Fix:** A drain needs a node's answer, and otherwise exits with 1. `stop` says that it speaks only for this host. `job` says that it cannot tell, while connections time out and the launchers' note is fresh.
- **Test:** `launch.drain`: `test_silence_is_not_taken_for_no_job`.
- **Cost:** A drain of a cluster that is down now exits with 1. Its pages are still on those hosts.
