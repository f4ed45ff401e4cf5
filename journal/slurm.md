# Surviving under Slurm

Status: current.

Under a real Slurm 22.05, jobs ended for causes that fdsm itself survives: a reboot, the loss of the batch host, one replaced host, a second job on the same hosts, and the time limit.
The tests had only a stand-in for `srun`, which did what its manual says. They now run the real one (`tests/slurm`).

## One step for each host

| option | result |
| --- | --- |
| One `srun --no-kill` for all hosts | A host that is back before Slurm has marked it down resets srun's connection, and srun aborts the step. That window was 392 s by default |
| The same in a loop | Not built. Every node and rank starts again at each reboot, and the new step cannot start while another host is dead but not yet marked |
| One `srun` for each host (chosen) | Only that host's step ends. It costs a process for each host on the batch host, and as many steps. Forty hosts are the most that have been tried |

The script had grown to 65 lines, and found the job's status by searching its log. It is now one line, and `fdsm batch` has the logic.
srun's status cannot tell a lost host from a failed job, so each launcher reports on standard error, behind a mark that is drawn for the launch.
A host that returns after the first attempt drops `--fresh`, so no order of failures can erase progress.

srun waited 32 s for the task of a rebooted host. Ending it when it says that the step is missing saves that time.

## The batch host

With `--no-kill`, Slurm leaves the job running without its script. We first meant to let it run to its end, but its output goes through srun, and only the script can give Slurm a status.
So launchers requeue it. They ask the controller only while srun's host is silent, about once in 2 s for the whole job, and act only on Slurm's word, since a firewall is silent too.
A launcher whose job ends during that silence stays, or nobody would be left to give the hosts back. Slurm itself requeues a job whose batch host reboots, but early in a job it takes the missing script for a late one.
A host that has rebooted answers like any other. So three hosts ask Slurm for its boot time, after 10 s and whenever the job's age has doubled: about 50 questions in a week.

A job that finished during the silence lost its last output, was requeued, and was refused as finished.

| Option | Result |
| --- | --- |
| The requeued run exits with 0 | The result is never printed, and `> result` would leave an empty file with a status of 0 |
| Cancel the job | The rest of its script never runs |
| **The finish is not recorded while that host is silent** | The requeued run goes on from the last checkpoint, and prints the end again. A job that cannot restart, or cannot be requeued, finishes at once |

## Ports

| option | result |
| --- | --- |
| By a hash of the folder | Stable, but any two jobs collide once in 307 times, and then always do |
| Slurm's `--resv-ports` | Needs the site to set a range aside |
| By job number, fixed at formatting | A job that is submitted again collides at random |
| By job and step | Built first. A blank host in a later step would not find a cluster that an earlier one had left up |
| By job number, in each allocation (chosen) | No two of 307 jobs in a row collide. Ports had to leave the cluster's plan, and each host shifts its own description with no agreement |

## Replacing a host on local disks

A new host takes over the missing one's nodes, with empty disks, which the protocol already handles. The hard part is the host that comes back in a later allocation: its old disk has gone back in time.
Comparing its description with the latest does not show that, since the node may have left and returned in between. Discarding whenever a move was missed would empty all hosts after two cancelled starts.
So each description has one successor, a note that is linked into place beside the key, and a host follows them one by one, and sets aside each node that leaves or arrives.
`forget` and `add` were set aside: they are unsafe if the old host lives, and the node list would grow at each requeue.

Blank hosts still begin as founders, so that hosts which are all blank notice it. They take the others' description only once that cluster is seen to run.

## The time limit

`--requeue` does not act at a limit. `fdsm batch` requeues after a clean stop that is near it, and so not after `fdsm stop`. A program may reach no checkpoint in that time.
It is then requeued just before the limit, but only if it has saved a step in this try, since it would otherwise use up the lab's hours for nothing.
