# Stragglers, drains and a view of the job

Status: current.

Nothing said which step a job was at, or which host had which rank. `top` and `doctor` missed a rank that stood still 70% of the time. A host with a tenth of its processor took the ocean from
1.75 steps a second to 0.10, and the launcher said nothing. A rolling reboot cost two rollbacks a host.

Except where figures are given, only the chosen option was built.

## Moves

A move is the [clean stop](clean-stop.md) with another end. The record has a second `Stop`, named `move`, and the era carries either, so the engine did not change. Once it is saved, the attempt's loss is a restart that
touches neither `stalls` nor the cadence. A drain, a straggler and a returning host all call `ask_to_move`. An attempt that has not restored has nothing to lose, and ends at once.

- The drain is in the record and not in `cluster.toml`, which would need the command on every host and a second command to undo it. A new launcher on the host ends it. A host that was only cut off stays drained.
- Three sets of 8,192 bits nearly fill the record's page, so the two new sets are stored as at most 30 ranges each.
- A drained host keeps its shards. Moving them would copy its share twice for a reboot that the cluster survives anyway.

## Who is slow

| option | for | against |
| --- | --- | --- |
| The rank that waits least | Needs nothing new | It is also the rank with most work |
| Move it, and see whether the slowness follows | Finds every cause, a throttled clock too | One needless move for every uneven job |
| Computing time less processor time | Cheap | File output and sleeps look the same |
| Time stopped or in the run queue (chosen) | It is the host's doing | A slow clock or slow memory is only named |

The node samples each rank about ten times a second, at random gaps: the run queue's time from `schedstat`, and whether it is stopped. Where the whole host is frozen, nobody runs to see that, so a sample that is 10 ms late counts as stopped.

On a busy machine every rank starves, and the one with most work starves most. So the test is of the slowdown, (starved + processor) / processor, against the median on other hosts.
The rank must have run, and starved half as much again as its peers, in each third of 12 s, which one pause cannot do. It is moved at most once a day.
At first the thirds were not compared with the peers'. Where every host was busy they then passed by themselves, and the audit saw one pause of 4.5 s move a job.

The default ocean on five loopback hosts and a spare, on a loaded machine, one run each:

| host 3 | starved | named after | then |
| --- | --- | --- | --- |
| All its processes stopped for 90 ms in 100 | 83% | 6 s | Moved 17 s after the trouble began, of which 6 s or more were the step and the checkpoint |
| Its rank and node share a core with nine loops | 55% | 6 s | Moved after 12 s; 1.5 steps a second became 18 |
| Stopped four times for 2.5 s, 2 s apart | 57% | | No restart |

Wrong guesses:

- A rank with a tenth of a core would starve 90% of the time. It also waits for its own node, which starves beside it. The threshold fell from 50% to 40%.
- The slowest rank waits least. One that is frozen within a barrier counts as waiting, and a neighbour that faults on its page does not. So the list's order adds the starved share.
- A pipe that a job reads cannot be told from the unread one that `srun` gives it. So such a job was moved, and ended there with 1. But inotify reports reads of pipes and sockets too, and the leader now watches its own.

Only the leading launcher asks, every 2 s or 50 ms a node, which is at most 20 handshakes a second in the mean.

## The view

Ranks store their step in their channel, since most steps never reach the node. Reading the timesheet during a wait used to count that wait as computing, which did not matter while it was read once, at the end. Open waits are now charged first.

The figures come from the nodes as for `fdsm top`, with no call on the block. The record is read with a job's patience, since an outsider's urgent read would end the wait for a silent host.
An ended job has no nodes, and starting them would disturb the next run, so launchers leave a note. The engine has no time of day, so the checkpoint's age is from when nodes saw the era change.
