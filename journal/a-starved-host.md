# A starved host

Status: current. The stall at full size is narrowed down, and not explained.

## The problem

On 100 machines, the ocean's step went from 2.6 s to 0.8. But in one run, with machines whose cores were stolen, the first step took 17 s and the second had not ended after 29.
The old build had made steps of 2.6 s with 2.4 of one machine's four cores stolen. Is the new one worse with a slow host?

## The records

The first step of three runs. *Stolen* is in cores. Machines 49 and 51 have four ranks and four nodes each, like the rest.

| | seconds | stolen from 49; 51 | packets: the median machine | 49 | 51 | nodes' processor seconds: the median machine |
| --- | --- | --- | --- | --- | --- | --- |
| New, healthy | 1.4 | 0; 0 | 5,100 | 5,400 | 6,100 | 0.8 |
| Old | 3.1 | 2.3; 0 | 8,400 | 8,200 | 9,200 | 1.1 |
| New, stalled | 17.6 | 1.7; 2.7 | 17,600 | 14,800 | 34,200 | 7.1 |

- **The runs are not alike.** The stalled one had two starved machines. The old run's starved machine, 49, held nobody up under the new build: its ranks' first waits are those of healthy ones.
- **Fifteen of the 17 s are machine 51's halos and first five rounds of ice,** which go by faults through the nodes. Over the run its faults took 110 ms each, and two other hosts' 10. The other 115 rounds took 1.9 s, with as much stolen, where the old build took 1.3.
- **Machine 51 was behind before the step began.** For 4 s after the others had finished the first checkpoint, its nodes and disk were still busy.
- **It went on moving 1,200 to 2,200 packets a second,** which seems to be all that it could, since its nodes had nearly all the time that was left to it. While the others waited, the median machine moved 490 and machine 49 moved 310.
  So it spent its time on over five times a healthy first step's packets. The records do not say what those were.

The first suspect is the links. A node that has grace stays out of [pulses](pulses.md), so all its peers send it heartbeats, and being late makes them look for other ways and ask its deputy. That grows with the cluster, and would not show among 16 nodes.
That build could also leave a subtree out of pulses for good, which has since been mended. The next such run should record each node's counters of heartbeats, roused links and questions to deputies, and run again with `--tune pulse=false`.

## On the wire

Four hosts of four ranks, 1 ms apart, with eight fields and waits. All of one host's processes were stopped for 60 ms in every 80. Single runs of four steps, on cores that five other threads each wanted, so only the packets can be trusted. The digests agree.

| | seconds a step | the slow host's packets | faults on a healthy host |
| --- | --- | --- | --- |
| Old | 12.2, 5.8, 3.3, 2.2 | 52,800 | 904 |
| New | 5.2, 2.8, 2.4, 2.4 | 21,400 | 504 |
| New, `pulse=false` | 5.6, 2.8, 2.3, 2.2 | 22,500 | 511 |
| Later, beside a test run: new, `FDSM_SPIN=0`, after one restart | 7.3, 6.1, 5.5, 3.8 | 35,900 | 721 |
| Likewise: new, `shortest_trunk=1s` | 7.6, 3.3, 4.1, 5.4 | | |

With 40 ms in every 60, and the launcher left running, the old build took 21 s and 39,100 packets, and the new 13 s and 18,600. **At this size the new build is not worse, and nothing collapses.** Neither switch of the last two rows helps.
In the last, the slow host was twice given up as it saved its last stores, so the job went back to its start each time. That was not traced, nor tried on the old build.

Stopping a process does not make its packets or wake-ups dearer, as a hypervisor does, so this is a mild model.

## Nodes that look at a word

The healthy machines' nodes used half a core while nothing moved. No fault tells of a store to a writable page, so an owner that holds a pull for a word looked at it every 100 µs, however long that took.
The writer is late when its machine is starved, so the looks also took time from the machine that had least. The pause is now a sixteenth of the wait so far, between 100 µs and 2 ms.
A wait of under 1.6 ms is as before. A longer one can end a sixteenth later, if its writer comes to no beat after the store.

One host's ranks were stopped for two seconds, at seven places in a run, and each node's turns on a processor counted. The crowded cores held the first two rows down.

| | turns a second of a node that holds such a pull | stops that had such nodes |
| --- | --- | --- |
| Old | 300 to 3,000 | 4 of 7 |
| New, two runs | 1,100 to 6,500 | 4 of 7 |
| With rarer looks | 520 to 640 | 4 of 7 |

An idle node takes 40 to 170. The step's time was not measured, and this is not shown to cure the stall. A wait on a dirty page of the waiter's own node still looks every 200 µs.

## Wrong guesses

- **Polling by the job's own cores.** The nodes' time was a timer's, and they slept between looks. A node does not poll once the round trip is over 1 ms.
- **Imports that end and are made again.** That a writer "is slow to come to a barrier or wait" was true of every rank, since all waited for one machine. On the wire, the new build's faults were the same with a slow host as without.
- **Stopping a host's nodes but not its launcher** is no model of stealing. The launcher sees them paused, and both builds kept losing the host and taking it back.
