# A worker that its parent ended with a command counted as killed

Status: narrowed.

**Found by** an independent tester of [the new verdicts](../launching/workers-end-unseen.md). Release 0.3.0 did not have it.

**How it showed.** A rank ended its idle worker with `system("kill ...")` or `pkill`, and the job restarted each time.

**Cause.** The victim learns the sender's pid, but the command has mostly gone before it can look.

**Fix.** The victim leaves that pid for its node. A rank's attached processes leave the pid of each command that they start, by `system`, `posix_spawn` or a child's `exec`. The node compares the two, unless the machine has forked often enough since for the pid to come again. libc's `system` hides the pid, so a process that has children gets the library's own. That puts `exec` before a lone `pkill`, as bash would. No line's text excuses anything.

**Built, and taken out.** Reading the commands: a line with the word `kill` let a watchdog's `while kill -0` excuse an operator's signal, and a parser of shell lines still excused an outsider during a `pkill`.

**What remains.** A sender that a command has started in turn, as in `pgrep | xargs kill`, or that `popen` has. The victim and its node then see what they do for an operator's `kill`: a pid that has gone. `test_also_with_one_that_a_command_starts` and `test_a_signal_that_one_ignores_*` are those two histories, and a needless restart is better than a hidden kill. To follow a command's forks takes `ptrace` or a seccomp filter, which would stop debuggers and setuid programs. SIGKILL names no sender.

**Test.** `launch.workers`, `test_a_parent_may_end_them_with_a_command`, and `kill-command-fails-job` for the rest.

**Cost.** One read of /proc/stat for each command.
