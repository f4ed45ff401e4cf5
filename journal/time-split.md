# Where a run's time goes

Status: current.

A program on plain global arrays could be forty times slower than on one thread, and the last line of its run gave only
a count of faults. The nodes' `wait_ns` is no share of anything: it adds up over threads and ranks.

| Where to measure | Verdict |
| --- | --- |
| In the library | Never sees a fault, and loses the figures of a rank that is killed |
| The launcher samples `/proc` | Costs the ranks nothing, but cannot name the page, and takes a polling call for computing |
| In the node's server, as each wait ends | Chosen. It sees faults and calls alike, by rank, and the protocol's code is untouched |

The first two were not built. A wait costs two readings of the clock and some bookkeeping: a million faults go through
`Timesheet` in 42 ms. Ten times a second at most, it also asks for a rank's processor time.

## Threads

Adding up the threads' faults gives more than the rank's life. Counting a rank as faulting while any thread is turns 16
threads at 10% each into 81%. So each tenth of a second is divided in the ratio of the threads' waits to their processor
time, unless both fit in it as they are. Barriers and word waits count for the whole rank, because one thread makes
them while the others idle. A thread that only ever waits for a word, beside others that compute, is therefore overstated.

Two ranks store to shared pages for 2 s, and time every store themselves. Single runs:

| Threads a rank | Of them on shared pages | By their own clocks | The last line |
| --- | --- | --- | --- |
| 1 | 1 | 64% | 53% |
| 4 | 1 | 19% | 14% |
| 4 | 4 | 65% | 57% |

The line also covers attaching and the restore. It misses the time until the node hears of a fault, and until the thread
runs again, which grows on a crowded machine.

## Pages

The table behind `fdsm top` counts transfers and not time, keeps only the worst pages, and is emptied by each reader. So
a node keeps its own sample: one fault in each stride of their summed time, with the stride doubling at 1,024 samples.
That finds one hot page, and also the array in which thousands are warm.

At first there was advice only if two ranks' samples met on a page. `fdsm bench transpose`, with 63% of its time in
faults, then got none, because they seldom meet among so many pages. It now names the array anyway.
