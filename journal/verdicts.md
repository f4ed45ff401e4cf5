# Success needs a record from every process

Status: current, but for workers: see [workers-end-unseen.md](bugs/launching/workers-end-unseen.md). It replaces rank-blamed-for-lost-node.md, and the reading of logs in down-cannot-attach.md.

## The problem

The launcher knew only the status of its own child, and `cluster down` took a silent log for a clean stop.

| Case | Result |
| --- | --- |
| `fdsm run -- sh -c './model \| tee log'`, one model killed in mid-step | Status 0 and a finished job, with cells 6 and 5 for 10 and 10. 7 of 7 runs, on 1 and 4 ranks |
| The library ends the job for mismatched collective calls, under the same wrapper | Only an exit status said so, which the wrapper dropped |
| `./model \|\| exit 3`, and another host is lost | The job ended with 3, where it should have restarted |
| A node with no socket and no log loses stores as it stops | `down` exited with 0 |

## Options

| Option | For | Against |
| --- | --- | --- |
| Tell users to `exec` | No code | It was in the manual already, and `\| tee` is what people write |
| Each process writes to its launcher, by a socket or a file in the folder | Works with a dead node | A container that is given only `FDSM_SOCKET` would be unwatched, in silence. A full disk or a stopped launcher blocks it. It cannot tell who ended the attempt |
| Ask the kernel alone | No library code | `PIDFD_GET_INFO` needs Linux 6.15. Before that the status is gone once the wrapper has waited |
| **A few words in the channel, which the node reads when the process has gone** | Whatever can attach is watched. No system call at exit, and no descriptor | A rank keeps its first channel mapped after it detaches |
| The same, with each node's verdict in the job record | One place | A write of one page for each node. Each launcher judges its own ranks already, and answers a roll |

The kernel's word is used too, but only to make a verdict worse or more exact: a crash for a kill, or a kill after a detach. So a program that passes on a new kernel passes on an old one.

## Choices within it

- **Detaching is not enough.** Python and C++ detach while an exception unwinds, and then exit with 1. So the status is recorded after a detach too, and any but 0 fails the job.
- **Onlookers.** At first that held for every process that attached. It broke `./viewer & ./model; kill $!` and `./probe || ./model`, and closed no wrong answer there: such a process leaves no step half done.
  Ignoring all that have not worked would miss a model that fails on its input. So the bad end of one is a doubt, which a later good end of one that has worked removes.
  `./model; ./check || true` still fails with the check's status, because the node sees the same as in `./setup; ./model | tee log` with a bad input.
  A read fault on a page that the node may write used to map it writable, so the node could miss a store. A rank's process now gets no writable page until its first store.
- **`_exit` is interposed.** The plan was to make programs detach before it. But every `multiprocessing` child leaves that way, and the break closed no wrong answer. It remains for `exec`, `quick_exit` and raw system calls.
- **Workers.** A pool ends its workers with SIGTERM, and `timeout` ends a model the same way. No rule on signals tells them apart, so the program says which it is: by forking while attached, or by `FDSM_WORKER`.
  A worker that has changed the block and gets SIGKILL or crashes still restarts or ends a job that restores, unless its own rank sent the signal. That is why `kill` is interposed.
  Counting every signal but SIGTERM restarted jobs whose parents end workers with SIGHUP or SIGUSR1. A spawned helper that the working program kills is let go too.
- **A loss ends the attempt at once, and a failure only at that rank's next collective call.** Otherwise a checkpoint could keep the half-done step of a background process.
  Ending it at once for failures too would race with other hosts, which would record 137 for the program's own status.
- **A failure counts only if the attempt still stood.** A rank that fails with a lock ends the attempt itself, so the node remembers whose going did that.
  An earlier idea, to blame a rank only if its node had fenced nobody, missed workers that end themselves.
- **On several hosts a failure waits 0.5 s, and asks one node of each host with ranks.** A rank can see its peer's socket break a lease before anyone declares the host lost. Waiting on the era's spread was no use: it returns at once when a host has been away for a lease.
- **A rank that never attaches** may end well, since `fdsm run -- hostname` must work. In a job that has restored, every rank has attached before, so there it counts as lost.
  So it does in any run that goes on from an unfinished job's checkpoint: `--resume` with a mistyped program under `| tee` gave 0, and the block of the checkpoint for a result.
  The first version stopped there, and a model that failed on its input before `fdsm_attach` still gave 0. So under a wrapper the library announces itself as it is loaded, with no thread and no lasting descriptor.
  Such a process counts only if its rank never attaches: a helper may be linked with the library, and fail on purpose.
- **`down`** reads the pid file, which it opens first. The node frees one locked byte when it serves and one when it begins to stop, and empties the file after a clean stop. None of those needs room on the disk, and a failed truncation reads as a loss.

## Cost

One more request at a process's first attach, one connection as a wrapped program loads the library, and a request for each rank that exits. A restart under a wrapper waits up to 0.25 s for its last output. A real failure beside a loss costs one restart.

## A program that never loads the library

`sh -c './missing | tee log'` in a new job gave 0 and a finished job, which `--continue` then refused. The launcher and the nodes see the same as for `sh -c 'hostname | tee log'`, which the released manual lets end with 0.

| Option | Result |
| --- | --- |
| Fail every rank that never attaches | Breaks `fdsm run -- hostname` |
| Only if the launcher's child has had children, by `cminflt` in `/proc` | Breaks `hostname \| tee log`, and misses `./missing &` |
| Export `SHELLOPTS=pipefail` | Reaches only bash, and changes what `\| head` gives |
| Watch the shell's children for 127, by ptrace or a preloaded `wait` | Breaks gdb as a wrapper, and scripts that try one command and fall back on another |
| **The job is finished only if every rank has attached.** The launcher says so, and with `--continue` the run fails | That option is new, so nothing released breaks. It also says that the job's work is in the block |

No better observer can close the rest. Take `./probe 2>&1 | tee log`, where the file is missing. One user's `./probe` is the model. Another's is a tool that only some hosts have, and the log is to say which.
Both give the same command in the same folder, so every system call and every status is the same. The first wants a failure, and the second has had 0 from each release, as from the shell.
Only the user can tell them apart, by `--continue` or by `set -o pipefail` in the script.

## Not covered

Without `--continue`, that run's status is still the wrapper's 0, as it would be without fdsm.
Before Linux 6.15, a killed worker or a kill after a detach is seen only if the node looks before the parent waits.
