# Programs are fenced on overloaded machines with no fault

Status: the simulated case is fixed by [overload.md](../../overload.md), and its test passes. [large-split-fences-writers.md](large-split-fences-writers.md) is open.

- **Found by:** Runs of hundreds of nodes on overloaded machines.
- **How it showed:** Jobs restarted, and programs were fenced. In the simulator, a host that suddenly handles only 60 packets a second, and loses none, is fenced every time.
- **Cause:** Not traced on real nodes, so the simulated case may not be theirs. These fenced nobody in the simulator: turns that are up to 4 s late, and all nodes starved again and again for up to 8 s.
  A burst of writes from eight nodes that share 800 packets a second brought a reset, and a queue of over 10 s, but the unsaved store beside it survived.
- **Fix:** None was tried.
- **Test:** `Overload.HostThatHasTimeForOnlySixtyPacketsASecondIsWaitedFor`, expected to fail. No test shows a job's restart.
- **Cost:** None.
