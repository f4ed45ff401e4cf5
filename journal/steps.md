# fdsm chooses the steps for checkpoints

Status: current.

## The problem

A checkpoint at each step left the ocean at 13,200 steps an hour, against 65,600 with none. No faster save closes that gap. A fixed count of steps suits one machine and one rate of failures only.

Every rank must take the checkpoint at the same step, though they need not be at the same step at any moment, and ordinary steps must cost nothing.

## Agreeing on a step

Only the second and the last were built. The others fail on paper.

| Option | Result |
| --- | --- |
| A reduction at every step | Exact, but 38 µs a step on 8 ranks, and it puts ranks that wait only for neighbours in lockstep |
| Agree at each checkpoint on the number of steps to the next | The prototype: gaps of 104 to 160 steps, which cost 3.6% for a budget of 4%. If steps become 1,000 times as long, so does the gap |
| Each rank watches its clock, and votes at its next step | Deadlock: one waits for the vote, while another has just passed that step and waits for it in a barrier |
| The same, for a step some way ahead | No distance is safe for ranks that are not in lockstep |
| Ask the node at every step | Right, but a round trip between processes for each |
| **Credits in the channel, which the node can take back** | 48 ns a step. The nodes agree without their ranks, so no rank's wait can hold them up |

Calls are counted, and not step numbers, so those may skip. A choice names the checkpoint that it wants by its count, so one that the program takes first makes it void in all ranks at the same call.
A node's answer spends no credit, so a call that times out loses none. An attempt's first step is a barrier: otherwise a program that calls in one rank only would go unprotected in silence.

The chosen step lies beyond the fastest rank. With no limit, a rank that is 100 times as quick puts it 100 gaps away for the slowest. So credits reach only three polling periods beyond the slowest, at its latest rate.
The period is 100 ms by default, so that this lead, made 1,000 times as long, fits in half of `--max-lost`. No design bounds an unlimited slowdown of a lagging rank without a meeting at each step.

| 8 ranks, µs a step, single runs | without | with `fdsm_step` |
| --- | --- | --- |
| Empty | 0.001 | 0.049 |
| 10 µs, no waits | 10.6 | 10.8 |
| 10 µs and a barrier | 48.4 | 46.2 |
| 1 ms | 1,003 | 1,007 |

## The gap

Young's gap, √(2CM), wastes least for a cost C and a mean time M between failures. It then wastes √(2C/M) and the restarts: that is the roofline, 9% for 0.25 s and 60 s.

| Question | Options | Chosen |
| --- | --- | --- |
| C | The steps' slowdown is lost in noise: equal steps differ by 6%. The pause alone is 66 ms of 218 | The time from the cut to the commit, with the program's preparing. It errs on the high side |
| M before any failure | An hour gives the ocean 42 s, most of a first minute that ends in a failure | Ten times the time so far, and a gap of at least 60 C |
| The first checkpoint | At the first step, it would take 2 to 4% of a run of 200 steps (computed) | After 15 s. A lone process has no record of its failures, so there it is the first step |
| Failures that come sooner than the gap | A mean over ten quiet hours falls too slowly for `--max-restarts` | An attempt that reaches no checkpoint erases the mean, and the next saves its first step |
| `--max-lost` | Predicting the next step's length fails when that changes | Half of it is kept for the step that is under way. With the default, a C above 5 s thus costs more than 2% |

## Result

The ocean, 16 ranks on 16 cores, at b64f746, before plans. Single runs.

| | steps an hour |
| --- | --- |
| MPI, unprotected | 133,000 |
| No checkpoints, 900 steps | 60,200 |
| `auto`, 900 steps | 66,200 |
| `auto`, a node and its rank killed every 60 s for 300 s | 50,500 |

Runs differ by more than the checkpoints cost, so the middle rows cannot show 1%. Before the first kill they came every 17 to 20 s, and each paused the ranks for 36 to 89 ms.
Afterwards they came every 6 s. The four kills undid 91, 66, 61 and 33 steps, 5.6% of the run.
