# A rank was blamed for its node's death

Status: replaced by [verdicts.md](../../verdicts.md).

- **Found by** an independent test of the library.
- **Showed as** "rank 0 exited with status 3" and no restart, after a node was killed under ranks that wait for a forked worker.
  Also seen where the node died during `fdsm_attach` or `fdsm_map`.
- **Cause.** The rank noticed the death and exited before the launcher had reaped the node. And a rank's own status was
  preferred to another rank's lost node, which may have caused it.
- **Fix.** Before it blames a rank, the launcher asks that rank's node. If it does not answer, or any of the host's casualties has
  lost its node, the attempt is lost. A real failure comes again in the next attempt, and ends the job then.
- **Not covered.** A rank that exits with an error of its own because the nodes ended the attempt for another host's loss. The
  rank's own exit ends the attempt too, and the nodes do not tell the launcher which came first. `fdsm join` restarts nothing.
  An independent test of the launcher showed this with ranks that only drive a worker: `driver-blamed-for-lost-host`. No fix was tried.
- **Test.** `Restarts.test_a_rank_is_blamed_for_its_status_only_if_its_node_still_answers`.
- **Cost.** One attach to each failed rank's node, and one call's timeout if a node is paused.

## A real failure was dropped

- **Found by** an independent test of that fix.
- **Showed as** a restart and status 0, with no word of a rank that had exited with 3 while another rank's node was paused or killed.
- **Cause.** The nodes of all casualties were asked, even of those killed because of the failure, and a lost node's story replaced the failure's.
- **Fix.** Only the nodes of failed ranks are asked. Beside a dead node the failure is named too, and gives the status if the job cannot restart.
- **Test.** `Restarts.test_a_failure_ends_the_job_although_*` and the two after it.
- **Cost.** None.
- **Left.** `failure-beside-lost-node`. A node's death makes other ranks' workers die, and the launcher may see those ranks fail first, so the
  order of its news does not tell the two cases apart.
- **Set aside,** for both open issues: blaming a rank only if its node has fenced no process during the attempt. A worker that attaches to an attempt
  that has ended kills itself, and a rank may fail because a connection of its own to another rank broke. Neither is a fence, so jobs that have only
  lost a node would end. And a rank that really fails gets its own workers fenced, so it would be restarted.
