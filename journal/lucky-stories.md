# Stories that passed by their seed

Status: current. Every story is shaken. Those that are left open here were traced later: see the last section.

Any change to the engine moves the simulator's random numbers, and every such move failed 2 to 6 of the 745 stories. `FDSM_SHAKE=N` makes that move on purpose.
Six shakes had shown 13 stories. Fifty shakes of the 683 quick ones showed 24 in all. Each was traced.

## The engine was at fault

| story | failed in | cause | fix |
| --- | --- | --- | --- |
| `Resets.NodeThatKeepsCausing*` | 42 of 49 | A bar ends by each keeper's own clock. The first three admitted the flapper, it failed again, and the other two counted no strike. After a few rounds too few keepers barred it | A keeper also strikes a writer that it has turned away and that has failed since. The story now allows for the drift of 0.5% |
| `Locks.HolderWhoseHostHearsOnlyOne*` | 15 | A keeper admitted a deaf node whose lease had a few milliseconds left, and called a second reset for it | It admits nobody whose lease ends within a sixth of a lease |
| `KnownWaits.AlsoIfTheDisksHang*` | 4 | After half a lease of waiting for hung disks, a replacement was called off, and then waited for the same disks again. The write took 2.02 s | No second wait |
| `KnownWaits.OneWayCutsOfOneHost*` | 2 of 2 | It searched for its known issue, and found none under some shakes | The issue was [a way that leads back](bugs/protocol/way-that-leads-back.md), and the story now demands the bound |

## The story was at fault

| story | failed in | cause | staging |
| --- | --- | --- | --- |
| `OutsidersLocks.TriesAtAShard*` | 18 | A try left while the lease still lasted | It waits for the lease's end |
| `Keepers.ReplacementThatNoSurvivor*` | 14 | A plain reset came first, or the dead leaver still passed for working | Only the replacement's record is lost, and the leaver has been dead for two leases |
| `Lulls.*` | 9 | By a slow clock, its checkpoint came within two leases of the last, and such a one waits for no lull | Three leases |
| `Overload.HostThatHasTimeForOnlySixty*` | 3 | It limited the network and slowed the host at once, so five connections had to be made anew at 60 packets a second | The connections are made first. The other order stays as `sudden-slowness-fences` |
| `Cuts.ASplitThatHasHealed*` | 1 of 6 | In its set-up, a cut-off host that knew no keeper asked 66 hosts at random, four at a time | That host has read before |
| `Saves.EachGoesToThreeDomains` | 4 | The first save left before one keeper had ever answered | It reads first |
| `Keepers.OneThatIsBackEmpty*`, `Keepers.CopiesThatOnlyStand*` | 3; 2 | The emptied keeper became the steward, and fetched its copy with no `Mend` | Its recalls are lost |
| `Overload.TheLaterAHost*` | 23 | Its baseline was 396 to 660 packets, by how many heartbeats happened to carry TCP's acknowledgements | The baseline is worked out, and each figure is the mean of eight seeds. That is looser, so the old comparison stays as `late-host-offered-more` |
| `KnownLimits.DisksThatWereSlow*`, three more of `KnownLimits`, four of `Finding`, `Restart.ResetForALostWriter*`, `Patience.ItGrows*`, `ContendedLock.TheNextHolder*` | 1 to 9 | Each counts on an order of events that a delay or a drifting clock can turn round, with no harm | `Story::steady` takes out jitter and drift. The last now demands 40 handoffs, where it allowed 44 |

A wrong guess: waiting two leases before a retirement took three stories from 1 failure in 49 to 22 in 60. The cause was that hosts learn of a retirement at different times, and a young generation had hidden that.

## Staged, although the engine has a weakness

| story | weakness |
| --- | --- |
| `WideExchanges.AStripIsNever*` (18), `Exchanges.RanksThatUnmapAfter*` (9) | A request that crosses an invalidation takes its page off the plan, which costs faults: `crossed-strip-leaves-plan`. They run steady until the exchange mends that, and should then lose that line |
| `Habits.ACheckpointBetween*`, `Exchanges.AStripThatIsRewritten*` (1 in 83 each) | The same. In the first, a page whose first copy came with its invalidation was never pushed. In the second, such a page joined the plan late, so the one trial of whether it is rewritten fell among the measured rounds. Both learn steady, and are measured with jitter |
| `PacketLoss.HostThatLosesMost*` (1 in 8), `PacketLoss.SoDoesOne*` | `lossy-host-renewed-late`. The second was deaf for 0.8 s, but its host took 0.84 s to know of its loss, and two keepers renewed it in between. Both now hear nothing until the host says that it stands aside: the first from 0.3 s on, the second from the start. A cure that was not built: the host holds back renewals while it tests for loss, and drops them if it stands aside |
| `Cuts.ASlowBridge*` (3 of 23 after the fixes below, with up to 9 of 24 writers fenced) | `slow-bridge-is-flooded`. Keepers end leases 1.25 s after the split with no patience; which of its three conditions they lack was not traced. Its check that no writer is fenced is now part of that known issue, and stands as it was in `Cuts.OneThatSlowsDown*`, where the bridge is found first. The limit of half a lease on its queue stays in the first story only: a sudden drop exceeded it in 4 of 10 shakes |

## The second search

Eight stories had been left out of the shake, untraced. Five of them were found by only sixteen shakes of all stories. They were traced, and the 720 stories that take under 0.4 s ran under 83 more shakes,
which showed three more. Most were faults of the engine.

| story | failed in | cause | fix |
| --- | --- | --- | --- |
| `SlowLink.SavesLeaveRoom*` | about half | At 4 Mbit/s the first window of saves takes 0.9 s to leave. Its parcels were hedged before any was answered, so heartbeats stood behind 1.7 s of saves, and leases lapsed | While the window is full, a first hedge waits until some far keeper has answered a later batch. That can cost a round trip and a hundredth of a lease |
| `CompetingRestores.SoDoThose*` | 3 of 83 | A restore that had been overtaken closed the block again at once. The winner's next one joined that closing and won again, so neither let others in | It lets others in before it closes again |
| `CompetingCheckpoints.NoneOfMany*` | once | Each of 15 callers wrote the record just to join a closing. One lost some 40 swaps in a row, and so could not claim its seniority | To join a closing is only to read it |
| `KnownWaits.OneWayCutsOfOneHost*` | 1 of 1,000 runs | The steward's relay carried its batches, but had found no way for its own answers, and so counted as blocked. The steward went back to a direct way that had long been dead, and its seals were 0.5 s late | A relay that has brought an echo since it was asked is only suspect, and so stays the best guess |
| `Resets.NodeThatKeepsCausing*` | 4 of 83 | A keeper counted a strike only if the writer's lease had run out by its own clock before the next view opened. Three faster ones can open it first | It also counts a writer that has restarted without a release |
| `Cuts.ASlowBridge*` | 4 of 12 | Patience needs four machines that have been silent for 0.9 s at once. One keeper counted three, though eleven had been silent for 0.6 s. And a writer that had given up its lease went on saying so once it reached its keepers again, who then sealed ahead of its saves | Machines count after 0.65 s. A writer says so only while three keepers are silent. The first alone left 5 of 15 failing, and both leave 1. The second was not tried alone |
| `Pacing.AJobThatFailsEverySecond*` | 1 of 83 | The story's own change of the record lost its swap to a checkpoint, and was not made again | `JobStory::change_record` tries again |

A wrong guess: `flapping-keeper-escapes-bar` was put down to a restarted keeper that forgets its own strikes. It was the others who had missed some. Its search used to find a case within about 30 seeds,
and with the fix above finds none in 1,000, so its story now demands the bar.

| planted bug | before | now |
| --- | --- | --- |
| `route-sleeps-on` | Its story let a route fall asleep only by chance | Two hosts talk, are idle for eight leases, and then lose their link. Caught in 30 of 30 shakes |
| `eviction-not-final` | It escaped in 7 of 30, when the reader hid its copy before the heartbeats had renewed it | The cut begins at 30 parts of a heartbeat's period, and recalls are lost too. 30 of 30 |
| `reminder-says-too-much` | A search by seeds, of 91 s | A story of six nodes that meet in two rounds. 30 of 30 |

Other planted bugs are not shaken yet.

## Still open

Eight shakes of all stories followed. Five passed, two failed only the check of `Cuts.ASlowBridge*` that is now part of its known issue, and one failed
`Couriers.WriterKeepsItsLeaseWhenTwoKeepers*`, as it did before these fixes (`FDSM_SHAKE=3008`). The writer dialled two of its three keepers after 0.56 and 0.79 s,
and the third not within the 0.9 s allowed. It was not fenced. Why that dial was late is not traced. The 55 slow stories have had few shakes, and probably hide more.

## Asserted again

| story | now |
| --- | --- |
| `Cuts.ASlowBridge*` | With pulses, no writer was fenced in 26 shakes, nor in 30 with no jitter. It demands that again, and only its lapses are the known issue |
| `Exchanges.AStripThatIsRewritten*` | It learns with jitter again, and passed 151 shakes |
| `Habits.ACheckpointBetween*` | With jitter it still failed 1 of 151, though `crossed-strip-leaves-plan` was gone. It stays staged. A twin with jitter allows 3 misses in 20 seeds, and finds `habit-misses-its-pushes` |
| `PacketLoss.HostThatLosesMost*` | Never deaf, it failed 1 of 10 shakes, and 2 of 31 with no jitter. It stays staged. A twin that is never deaf allows 2 runs of 20 half a lease more |
| `Couriers.SoDoesOneWhoseLinks*` | The last keeper was reached after 0.17 s at a latency of 1 ms, and after 0.46 to 0.96 s at 30 ms, in 9 shakes. It allows 0.9 and 1.2 s. Without pulses that took 0.47 to 0.87 s |

## Which shake CI takes

The commit's hash gives it. A shake from the clock would fail a commit that had passed an hour before, for a story that one shake in a hundred breaks. This way each commit meets a new shake, and any run of that commit repeats it.

## The third search

| story | cause |
| --- | --- |
| `Turns/*` | [A request chased a moving page](bugs/protocol/request-chases-a-page.md) |
| `Couriers.WriterKeepsItsLease*` | [A lost heartbeat awaited the next](bugs/protocol/lost-heartbeat-awaits-the-next.md) |
| `KnownWaits/OneWayCuts.*` | [A race reopened a dead way](bugs/protocol/race-reopens-a-dead-way.md) |
| `Habits.ACheckpointBetween*` | [A page was opened before its push](bugs/protocol/page-opens-before-its-push.md) |

All four were faults of the engine. The shakes that showed the first three are the tests `protocol.shaken.*`.
