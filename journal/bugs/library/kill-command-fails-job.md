# A worker that its parent ended with a command counted as killed

**Found by** an independent tester of [the new verdicts](../launching/workers-end-unseen.md). Release 0.3.0 did not have it.

**How it showed.** A rank ended its idle worker with `system("kill ...")` or `pkill`, and the job restarted each time.

**Cause.** The victim learns the sender's pid, but the command has mostly gone before it can look.

**Fix.** A rank that runs `kill` notes the victims in its arguments. For `pkill` or `killall` it notes the command's pid. For a line of shell it notes the pids that were given out while that ran. The victim notes a sender that has gone, and the node compares the two.

At first any line with the word `kill` claimed its pids. A tester then had a watchdog's `while kill -0` excuse an operator's signal. Only lines that do nothing else count now.

Excusing every sender that has gone would excuse an operator's `pkill`. Only root can follow forks.

**Test.** `launch.workers` and `launch.workers_old_kernel`.

**Cost.** An outsider's command passes for the rank's if it starts during a `pkill` in a line of shell, or within 5 s if nobody waits for that. The library stands in front of `system` and `waitpid`.
