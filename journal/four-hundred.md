# Lending at 400 hosts: what was measured, and what is still wrong

100 machines of 4 cores, four nodes each. Single runs, in turns. All that finished gave one digest for one size.

## The step

`fdsm-ocean --tiles 400 --fields 8`, with barriers and a checkpoint each step. Steps an hour over eight steps, and the median step.

| sitting | f1019e7 | 692ce8b | protected twin |
| --- | --- | --- | --- |
| One machine starved: its host took 25 times the usual from it | 338; 8.2 s | 420; 7.7 s | 1,227; 2.8 s |
| That machine replaced; 100 more were starting during the twin's run | 532; 4.6 s | 570; 5.8 s | 574; 6.2 s |

Earlier, 4bf9923 made 758 blocking and 879 overlapped, beside 1,454 of the protected twin. Without checkpoints it took 2.5 s a step with barriers and
2.9 s with neighbour waits, beside the twin's 0.8 s. With the lean exchange it took 2.1 s beside 1.3 s.

So the floor of 1.5 times 692ce8b is missed. In a subcycle a node sends 29 messages where 692ce8b sends 202, but a rank's share of packets only falls from 42 to 28,
and the twin's is 4. Of a node's 25 batches, 13 are heartbeats. The barrier is no faster (16 to 18 ms), and 120 of them are 2 s. A checkpoint
takes 1.5 s where it took 0.2, since the saves have moved there from the exchanges.

## The start, and the first step

The first step took 15 to 24 s, against 8 to 11 s. Filling 64 GB took over six minutes in one run. Hints for the halos and a longer reading lead gained nothing.
Counters then showed a few ranks filling their state a fault at a time: see [writers of unchanged bytes](prefetch.md#writers-of-unchanged-bytes). With that fixed, on
other machines, the fill took 80 s and the first step 10 s. The two builds have not been run in turns at this size: in the one try, on the first machines, the fixed build restarted twice
with no fault given and finished no step in 120 s. The cause was not looked into.

## Failures

`--reference --steps 20`: a power loss, two at once, a pause of 5 s and a partition of 7 s, 40 to 55 s apart, with no spare hosts.

| | ranks start again after the attempt ends | first step after | later steps | steps before |
| --- | --- | --- | --- | --- |
| Blocking, before that fix | 0.9 to 2.2 s | 37 to 48 s; twice it was not done before the next failure | 8 to 10 s | 6 to 17 s |
| Overlapped, with it | 0.9 to 3.5 s | 22 to 31 s | 6.5 to 15 s | 5 to 6 s |

With the failures, the blocking run made 166 steps an hour and the overlapped 240; the unprotected twin made 2,761 with none. 692ce8b had finished its next step after 8.6 to 9.8 s, on other machines. So this is a regression,
and the first thing to mend. After a restore every rank fetches its state from the keepers again, and the prefetcher starts from nothing. Survivors
that keep their bytes (rules 18 and 19 of the lending design) are not built. An earlier run with neighbour waits was stopped at step 17 of 50 by its time limit.

## 1,000 nodes

Ten a machine, `--fields 8`, six steps, one power loss: the twin's digest, at 68 steps an hour beside the unprotected twin's 1,457. The job restarted twice more
with no fault given. In its first step a node had 800 connections, and four batches in five were heartbeats.

## Not measured

Tidewater as a job of 64 GB had restarted twice and given no figure when it was stopped after 150 s. An overlapped ocean on 100 other machines ran meanwhile, and was stopped
at its limit of 150 s after four steps; its folder had been replaced under it by mistake. The two sets of machines share hosts, so neither run says much. Nor was a node for each machine compared
with one for each slot.
