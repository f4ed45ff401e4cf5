# Lending at 400 hosts

Status: current, but for marks: see [lending-without-marks.md](lending-without-marks.md), and for registration: see [lists.md](lists.md).

100 virtual machines of 4 cores, four nodes each, joined by tunnels that use those cores. Single runs, back to back. Compare only within a table.

**The problem.** With lending, 400 hosts made 532 steps an hour beside 570 of 692ce8b. The first step took 10 to 24 s, and the first after a restart 22 to 48 s, so that
64 GB through four failures made 166 and 240 steps an hour. Tidewater restarted with no failure given, and gave no figure.

## The roofline

A plain program with one process a machine, medians in ms:

| | TCP | TCP, polling | UDP |
| --- | --- | --- | --- |
| A round trip | 2.4 | 2.4 | 3.2 |
| A barrier of 100, in groups of ten whose heads tell each other | 6.7 | 7.7 | 7.8 |
| The same in two rounds among ten | 8.8 | 7.9 | 8.7 |
| An exchange with four neighbours | 2.6 | 3.1 | 3.2 |

So no barrier here comes near one and a half round trips, and the twin's subcycle of 6 ms is the mark for neighbour waits. The median machine is three quarters idle.
But in every run one to six machines had one or two cores stolen by their hosts, for half a core of work, and those set the pace. Which they are changes within minutes.
What helps is whatever such a machine is spared: packets, wake-ups and bytes. Counts were steady where times were not. For the median machine, in a 120th of a step:

| | packets | KB | context switches | ms of nodes and tunnel |
| --- | --- | --- | --- | --- |
| No checkpoints: the twin; now; 692ce8b | 16; 28; 94 | 55; 87; 392 | 123; 214; 784 | 1.2; 6.6; 21 |
| A checkpoint each step: the protected twin; now; 692ce8b | 42; 59; 133 | 781; 730; 1,230 | 298; 456; 1,126 | 3.8; 15; 32 |

## What was changed

Traces of every batch, fault and call on all 400 nodes found these.

| cause | change | by itself |
| --- | --- | --- |
| A few ranks took 1,000 faults in series in their first step, while all waited | Streams go on over gaps, and strips are learnt sooner: [restarts.md](restarts.md), [exchange.md](exchange.md) | The first step: 8.7 s, then 5.5, then under 3 |
| A checkpoint sent three copies | [A copy on the writer's machine](seating.md) | A third fewer bytes |
| After a restore everything was fetched again | [Survivors keep their bytes](restarts.md) | Not measured alone here |
| Of tidewater's 2,970 packets a node and step, 463 only told a steward where a page had gone | That rides with heartbeats, if the page had rested | With the next two rows, 2,180 packets |
| 473 were registrations and releases, as idle tenancies were given up and taken again | A node that still roams keeps them | 189 are left |
| A guess that a program waited for was pressed six times in one round trip | Presses wait two round trips | Requests fell from 744 packets to 630 |
| Tidewater's checkpoint buried a slow machine, whose heartbeats then came a lease late. Each sender had only a parcel or two on its way there, and saw no backlog | Lateness is judged by machine, and the window starts narrow and follows the wait | Two runs of three restarted before it, of which one was traced to this. Neither of two at 400 hosts did after it. In the simulator the longest queue fell from 425 to 292 ms |

## What gained nothing

| | s a step | |
| --- | --- | --- |
| Binding each node and its rank to a core, without polling | 2.12 against 2.23 | Within the noise |
| All rows' heartbeats in step, so that they disturb a job once | 2.26 against 2.23 | *Wrong guess:* that bursts cost the time. It follows the count |
| One node a machine, with four ranks | 2.69 against 2.14 | The exchange took 1.16 s against 1.40, but one thread saves for four, in 1.40 s against 0.68. So a node a slot stays the default. Two a machine, and dozens of ranks, were not tried |

With a lease of 10 s, and so few heartbeats, a step took 1.12 s against 1.56. Sharing heartbeats between the nodes of two machines would get most of that. It is not built: every route of a machine would
then depend on one of its nodes, unseen by the others. Nor are runs of pages in one message. A run already shares a packet.

## Where it stands

At c80e374. `fdsm-ocean --reference --steps 20`, in steps an hour over all twenty, in the order run. All gave the serial digest.

| | | against | floor | target |
| --- | --- | --- | --- | --- |
| A checkpoint each step, neighbour waits | 1,877 | 2.18 times 692ce8b; 1.24 times the protected twin | 1.5: met | Level: met in this run |
| The protected twin | 1,512 | Its first six steps took 1.7 s, against our 1.9, and the rest 2.6 | | |
| 692ce8b, barriers | 862 | | | |
| No checkpoints, neighbour waits | 2,957 | 2.76 times 692ce8b; 0.61 of the twin | 1.8: met | 0.8: missed |
| The twin | 4,858 | | | |
| 692ce8b, barriers, no checkpoints | 1,073 | | | |
| Overlapped, which can lose two steps | 1,414 | 0.94 of the protected twin | | Twice: missed |
| A checkpoint each step, barriers | 500 | Three machines were starved by then | | |

The overlap gains nothing here: the subcycles take as much longer as the checkpoint took. A barrier of 400 took 18.6 ms with those three machines, and 16 to 18 earlier; the target of 1.5 round trips is missed.

`fdsm bench tidewater --spread-boundary --step-faults 2500`, at 5860efa, in faults a second:

| | now | on demand | 692ce8b | on demand | |
| --- | --- | --- | --- | --- | --- |
| As a job, 64 GB, 300 s, with its checkpoints | 880,000 | 97,600 | 355,000 | 97,300 | 2.48 times: the floor is met, and 2 million is missed |
| `--strict`, 8 GB, 18 s | 336,000 | 86,400 | 285,000 | 106,000 | No slower |

The job's p99.9 was 89 ms and its longest wait 1.6 s, against 121 ms and 0.44 s. Its largest node took 737 MB against 411. Half of its time is the wait for other ranks, probably those of the starved machines.

Clients outside a job, on 8 GB at 8a65a51, **miss their floor**. In two pairs of runs they made 289,000 and 292,000 faults a second, and 692ce8b 328,000 and 340,000: 0.87 of it. Those are seconds 10 to 21 of the 376 clients
whose logs came back. A pair on other machines gave about 285,000 and 340,000. Their median wait is 14 ms against 10. The cause was not traced. *Wrong guess:* that `--strict` would stand for them.

When one machine lost power under those clients, the longest wait of a healthy one was 2.04 s, against a target of 2. With no failure it reached 1.5 s.
As a job of 20 MB a rank for under half a minute, 52 hosts made 5,140 faults a second each and 400 made 900, with one machine starved. That is 17%, against a target of 80%.

## Failures

`--reference --steps 50` with neighbour waits and no spare hosts: a power loss, two at once, a pause of 5 s, and two machines cut off for 7 s, some 30 s apart. Both runs gave the serial digest.

| | steps an hour | ranks compute again after, s | the next step ends after, s | steps before; the last ten |
| --- | --- | --- | --- | --- |
| [Overlapped](failures.png) | 1,235 | 3.5, 4.3, 4.0, 6.5 | 6.7, 7.1, 6.5, 10.6 | 1.9; 2.5 |
| [Blocking](failures-blocking.png), with the starved machines | 666 | 4.5, 3.9, 4.8, 4.9 | 20.7, 11.4, 12.5, 13.1 | 5.7; 2.7 |

The target of 3 s is missed: the lease takes 1.3, new ranks start 0.6 to 1.2 s later, and the rest is their start and the restore. A lost machine's four ranks went to four machines.

## 1,000 nodes

Ten a machine, at 5860efa, each through one power loss. The ocean with `--fields 8` gave the twin's digest after six steps, at 356 steps an hour beside the unprotected twin's 3,568. It had made 68.
Tidewater as a job of 990 ranks finished with every value right, at 57,000 faults a second. **It restarted once more, with no failure given.** That was not traced.

## 16 machines

One rank each, `--tiles 16 --fields 10 --steps 20`, at c80e374, in steps an hour. All gave the serial digest. The machines slowed in the third round, which was cut short.

| | | | |
| --- | --- | --- | --- |
| A checkpoint each step, neighbour waits | 2,868 | 2,814 | 1,723 |
| Overlapped | 3,227 | 3,577 | 2,363 |
| The protected twin | 5,143 | 4,834 | 2,722 |
| 692ce8b, barriers | 1,805 | 2,257 | |
| No checkpoints | 5,066 | 5,681 | |
| The twin | 7,315 | 11,289 | |

With a core to spare for each of its threads the protected twin is well ahead. Here fdsm makes 0.56 to 0.63 of its rate, and 1.25 to 1.6 times that of 692ce8b.
