# 400 and 1,000 nodes with plans, groups and gateways

## The questions

One machine cannot run the reference ocean's 400 ranks at any useful speed, and its packets are nearly free. [25 machines](hundred-nodes.md) left these open:

1. Does a job of 400 nodes start, now that a first store waits for its shard to move to a group of keepers?
2. Do the ranks' sockets gain or lose with waits that follow the round trip? Where do the packets go that the twin does not send?
3. What do the ocean and tidewater make at full size, beside the twins and 0.2.0, and through a power loss, a pause and a partition?
4. Do 1,000 nodes run for ten minutes with no restart that no fault called for?

The first two come first, on 100 machines, so that what they show can still be mended. The others are for the final design, and the last needs 250 machines.

## Method

Virtual machines of 4 cores, four nodes each, joined by tunnels that use those cores, with a round trip of 2 ms or more. Three clusters in turn, for 610 core-hours, of which 420 went to the 1,000 nodes.
All are single runs, in the order given, with default settings unless said. The ocean is `--tiles N --sync neighbours`. Runs of one size and length gave one digest.
Processor time and packets are the median machine's, for a step of the run's second half, and include the tunnel's. "Stolen" is the time that the worst machine's cores waited for its host.

## 400 nodes, at 009e1c2

| | steps | first step, s | median of the rest, s | processor, s | stolen, s | TCP packets |
| --- | --- | --- | --- | --- | --- | --- |
| The twin | 8 | 0.91 | 0.69 | 0.44 | 1.3 | 12,700 |
| No checkpoints | 14 | 4.0 | 1.46 | 1.81 | 3.0 | 21,900 |
| `rank_sockets=false` | 14 | 3.5 | 1.51 | 1.18 | 2.0 | 19,400 |
| 0.2.0 with `--lending` | 12 | 6.2 | 1.59 | 1.26 | 3.5 | 22,500 |
| The twin | 8 | 0.81 | 0.76 | 0.47 | 1.8 | 11,900 |
| `direct=false` | 12 | 2.9 | 1.23 | 1.13 | 2.7 | 19,700 |
| The twin, syncing three copies | 6 | 1.3 | 1.38 | 0.96 | 2.4 | 60,600 |
| A checkpoint each step | 10 | 3.4 | 2.41 | 3.39 | 4.4 | 94,500 |
| `--fields 10` from here on. Ranks use sockets only, poll for 50 µs and then sleep | 14 | 3.0 | 1.45 | 1.04 | 2.9 | 22,300 |
| The twin | 10 | 0.74 | 0.60 | 0.43 | 0.9 | 13,000 |
| Default | 14 | 5.8 | 2.06 | 2.12 | 5.0 | 22,800 |
| Sockets only, a poll of 200 µs, and `--lease 10s` | 14 | 3.9 | 1.12 | 0.91 | 0.9 | 18,500 |
| The twin, never polling | 10 | 1.1 | 0.97 | 0.43 | 2.0 | 12,600 |

Tidewater made 1,820,000 faults a second on 64 GB for 30 s. The job starts: the first step begins after 13 to 18 s, in which a node makes 66 resets, 45 of them to move a seat.

**A step's time follows the stolen time,** so the most starved machine sets the pace, and one run differs from the next by more than most variants do.
One thing was clear. A rank with both rings and sockets could wait for only one kind, and so napped for 20 µs at a time, which doubled the machines' processor time.

| option | verdict |
| --- | --- |
| Sockets within a machine too | Measured above. It would cost most on hosts with many ranks |
| **A datagram socket that a ring's writer sends to, if the reader says that it sleeps there** | Chosen, in 695f64a7, with a poll of 200 µs between distant machines. On one busy machine it took 59 s of processor time for 64 |

The wrong guess was that ranks send more packets than the twin's. On one machine they send one to each neighbour in a subcycle, 10,200 a step beside the twin's 10,400.
Heartbeats may explain 3,000 of the 10,000 more here, as each node sent 130 a second. The rest was not traced. Each neighbour gets the whole strip, where the twin's gets its edge.

## 400 nodes, at c6502c88

| | steps | first step, s | median of the rest, s | processor, s | stolen, s | TCP packets |
| --- | --- | --- | --- | --- | --- | --- |
| The twin | 40 | 0.63 | 0.67 | 0.42 | 1.4 | 12,300 |
| `fdsm_step` | 40 | 3.5 | 1.38 | 1.18 | 2.4 | 24,000 |
| The twin | 8 | 0.50 | 0.46 | 0.37 | 0.5 | 11,500 |
| 0.2.0 with `--lending`, no checkpoints | 8 | 2.7 | 1.80 | 1.31 | 4.4 | 23,900 |
| The twin, syncing three copies | 8 | 1.6 | 1.48 | 1.00 | 2.9 | 92,000 |
| A checkpoint each step | 12 | 4.4 | 2.43 | 2.67 | 5.2 | 102,000 |
| The same, six minutes later, through faults | 40 | 2.3 | 1.79 | | | |

The sleep took a third off the processor time, and showed no gain in a step's time. **Direct strips have yet to gain anything between machines.**
The checkpoint itself takes 0.37 s beside the twin's 0.60, but the exchange of such steps is slower.

Tidewater made 1,214,000 faults a second on 64 GB for five minutes, at 68 µs of fdsm's processor time and 0.43 messages a fault. The median machine used 1.6 cores, and the worst had 2.7 left, so its roofline is about 2.1 million in all.
A profile was flat: no function had over 1.2%. A node took up to 900 MB, since each version that it has lent is kept until the next checkpoint.

| fault | ranks start again, s after it | the step that met it took, s |
| --- | --- | --- |
| A machine loses power | 1.9, which is 0.7 after it was given up | 6.3 |
| It returns | | 8.4 |
| A machine pauses for 5 s, and is given up just as it wakes | 5.8, and once more at 6.3 for its return | 12.5 |

The digest was the twin's. A partition was planned too, but the job finished 2 s before it. Tidewater met no fault, and no client outside a job was timed.

## 1,000 nodes on 250 machines, at 2d334ec6

| | result | restarts |
| --- | --- | --- |
| Tidewater, 160 GB, 610 s | 1,121,000 faults a second, p99.9 100 ms, longest wait 8.1 s. The worst machine had 1.7 cores left, for a roofline of about 1.5 million | 0 |
| The ocean with `fdsm_step`, ended by hand after 570 s and 189 steps, so with no digest | First step 6.4 s, median 2.37, mean 2.88. The twin: 0.94 and 0.80 | 0 |

A host makes 37% of its tidewater rate at 400, and the ocean 52%. A fault takes 162 µs of processor time and 0.54 sends between machines, against 68 and 0.28. That growth was not traced.
Both starts said for 7 s that pages lacked keepers, and named healthy nodes.
