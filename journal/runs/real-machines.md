# On real machines, and the baseline

All figures were measured. The current ones are in docs/performance.md.

## What could be had

The plan was 200 machines of 4 cores, with two nodes each. Four requests in a row, for 208 cores down to 24, were refused
for want of capacity, and of the machines asked for later about one in eight did not start. The largest cluster that ran
a job had 23 machines of 4 cores, for under half an hour. So 400 nodes ran on 20 machines with a long lease, the targets
for 400 hosts were never tried as written, and nothing was tuned at that scale.

## What each size showed

| size | finding |
| --- | --- |
| 12 machines, 2 cores | The ocean ran at 1,225 to 1,326 steps an hour, against the twin's 9,090. A subcycle took 10 to 14 ms and 14 batches, where the twin takes 2.3 ms and 6. Write faults lost their read-ahead at every gap in a run; that was fixed |
| By calculation | A two-level barrier of 400 puts 80 packet ends through its root, 16 ms at 0.2 ms each. The tree now has at most 12 children a level. Not compared on machines |
| 20 machines, 4 cores | 2,011 steps an hour, and 8,000 faults a second a host. Neighbour waits were no faster than barriers: the three trips of a save and a copy are the critical path, and the barrier runs beside them |
| 80 nodes | 279,000 faults a second at 10,600 a CPU-second. The nodes and ranks used 26 of the 80 cores; how much the tunnels took was not measured |
| 400 nodes, five a core | A rank was fenced while the block was filled, with no failure. With `--lease 10s` it ran correctly. With 15 s, so did a full 64 GB block (258,000 faults a second, 9,100 a CPU-second) and the reference ocean (11 s a step) |
| 1,000 nodes | Tidewater was correct with `--lease 30s`. The ocean, with `--lease 10s`, restarted 2.2 s after a node was killed, and gave the serial digest |

*Wrong guess:* that neighbour waits would halve the step, as the targets expect. They remove a barrier that was not on
the critical path. A fault also hid their gain: see [lock-step.md](../lock-step.md).

## 100 and 400 machines

Later, after three more refusals, 100 machines of 4 cores and then 400 of 2 cores could be had. A plain TCP program, every machine fetching from every
other, gave the limits first:

| a machine, median and slowest | among 100 | among 400 |
| --- | --- | --- |
| Fetches of 4 KB a second, 128 in flight | 11,100 and 3,900 | 5,900 and 2,600 |
| The same with 33 KB | 200 and 70 MB/s | 64 and 46 MB/s, of the 161 machines that got that far |

Two million faults a second, at the 10 KB that one costs with its saves, need 50 MB/s from each of 400 machines, in small packets. Tidewater
moved 30 MB/s, and the plain program 25 MB/s in single pages, so by this rough measure the target is about twice what these machines carry.

| design tried for 400 nodes | faults a second | reference ocean, steps an hour |
| --- | --- | --- |
| 100 machines, bound and polling | 651,000 | 855 |
| 100 machines, unbound | 731,000 | 920 |
| 400 machines | 731,000 to 919,000 | 803; 781 with neighbour waits; 945 with no disk |

*Wrong guess:* that the ocean was bound by each machine's bytes, and would run four times as fast on four times the machines. It did not move.
A tunnel carries half as much with four times the peers, the busiest keeper receives twice the median, and each of the 120 subcycles waits for the
slowest of 400 saves. Spreading a rank's saves more evenly over keepers is the next thing to try.

What broke at each size is in [scale.md](../scale.md) and [overload.md](../overload.md). Before [couriers.md](../couriers.md), 1,002 tidewater clients on 334 machines did not
recover in 90 s from a crash that came as they started. Resets kept following each other, with 1,000 tenants to recall in each.

## A quarter of tidewater's rate, lost and not found

After the changes of [crowd-resets.md](../crowd-resets.md) and [couriers.md](../couriers.md), 400 ranks on 100 machines made 657,000 faults a second, and 870cbbc made 1,083,000
straight afterwards. Nobody had run the job: all the work had been on clients outside one. Each line below is one series of 7 s runs on a block of 16 GB, in thousands of
faults a second. Compare only within a line.

| 870cbbc | the new code, and what was changed in it |
| --- | --- |
| 1,059 | As it was, 564. No couriers for messages, 839 and 938. With 768 saves at once as before, 743; and the old choice of keepers, 630 |
| 692, 841; with the wider TCP window 775 | With the rule that was then chosen for couriers, 600. Without the wider window, 606. A lease of 1.5 s, 724. Only the changes to resets and the rings, 735 |
| 855 | 622. Direct even when overloaded, 535 and 584; and with 192 saves at once, 635 and 502 |
| 539 | No couriers but for heartbeats, 505; with the old saver too, 533; with no early saves, 442; with no compression, 413. Our own TLS records, 517 |

Couriers were the largest part, and that was mended. In profiles of five machines, OpenSSL's records took 13% of a node's time where our own had taken 4%, and compression 2%.
The shorter lease may cost a tenth, by one run. The rest is within what the machines do by themselves: 870cbbc alone ranged from 539 to 1,083.

*Wrong guess:* that the rule for couriers had cost clients outside a job a third of their rate, since they fell from 550,000 to 350,000 when it came. In turns the two
rules gave 380,000 and 390,000. The machines had slowed.

Changing options at each checkpoint within one run, as [lock-step.md](../lock-step.md) did, is the only method that told a tenth apart on these machines.

## The baseline

The tag `baseline` is 5c3b647, the first commit with the README, and so with everything that the first milestone asks
for. The speed work had run alongside, so that commit already has most of it. Three alternating runs each, on 16 cores of
an idle machine, against cbc4ea6:

| | baseline | later | ratio |
| --- | --- | --- | --- |
| Ocean, 16 ranks, steps an hour | 4,752 (4,583 to 5,061) | 4,637 (4,396 to 5,206) | 0.98 |
| Tidewater, 64 nodes, faults a CPU-second | 11,629 (11,092 to 11,700) | 10,925 (10,370 to 11,087) | 0.94 |

So nothing was gained on these two after the baseline, and tidewater lost 6%, for a cause that was not traced. The loss did
not show on a busy machine: there 681220a, a little later, beat the baseline in eight pairs of nine, mostly by 10 to 20%. The gains
before it are in [halo-exchange.md](../halo-exchange.md) and [bulk-path.md](../bulk-path.md).

Saving pages early, during the subcycles, was in doubt because it shortened only the checkpoint. In two pairs of runs of
16 ranks on a shared machine it gave 3,395 and 3,089 steps an hour, against 2,554 and 2,415 without, so it stays. Binding
gave the same runs against 1,995 and 2,686 unbound.
