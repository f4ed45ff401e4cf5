# A worker that its parent ended with a command counted as killed

Status: open.

**Found by** an independent tester of [the new verdicts](../launching/workers-end-unseen.md). Release 0.3.0 did not have it.

**How it showed.** A rank ended its idle worker with `system("kill ...")` or `pkill`, and the job restarted each time.

**Cause.** The victim learns the sender's pid, but the command has mostly gone before it can look.

**Built, and taken out.** The library stood in front of `system`, `exec`, `posix_spawn` and `waitpid`, and read the commands.

| version | result |
| --- | --- |
| A line with the word `kill` claimed the pids that were given out while it ran | A watchdog's `while kill -0` excused an operator's signal, and a half step ended with status 0 |
| Only lines that do nothing else, with the victims taken from the arguments | It passed those cases. But it needs a parser of shell lines, misses scripts and `popen`, and still excuses an outsider during a `pkill` |

A needless restart is better than a hidden kill. Excusing every sender that has gone would excuse an operator's `pkill`, and only root can follow forks.

**Test.** `kill-command-fails-job`, in `launch.workers`.

**Cost.** None.
