# Stories that passed by their seed

Status: current; eight stories and two planted bugs are open.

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
| `Resets.NodeThatKeepsCausing*`, for a keeper | A keeper that restarts forgets its own strikes. If it wins the race to be the steward, it cannot be barred: `flapping-keeper-escapes-bar` |

## Not shaken

| story | why |
| --- | --- |
| `Cuts.ASlowBridgeIsNotFloodedEither` | `slow-bridge-is-flooded` can fence a writer. In the trace, a keeper ended its lease 1.35 s after the split, with no grace |
| `PacketLoss.HostThatLosesMost*` | `lossy-host-renewed-late` strikes one of its 20 runs in about one shake of eight. A copy in which no renewal reaches the host for 0.8 s is looser, and fails too with `FDSM_SHAKE=350148760`. That is not traced |
| `CompetingCheckpoints.NoneOfMany*` | Once, a caller was overtaken 43 times where 30 are allowed. Not traced |
| `KnownWaits.OneWayCutsOfOneHost*` | After the fix above, one of 1,000 runs still took 2.08 s: `FDSM_SHAKE=8`, seed 75. Not traced |
| `Habits.ACheckpointBetween*` | With `FDSM_SHAKE=536883755`, its longest wait was 7.8 ms where 5 are allowed. Not traced |
| `SlowLink.SavesLeaveRoom*` | It fails with `FDSM_SHAKE=3182424884`. Not traced |
| `CompetingRestores.SoDoThose*` | Once in 49, an addition was not served within six restores. Not traced |

The planted bugs `route-sleeps-on` and `eviction-not-final` escape their stories under some shakes. Planted bugs are not shaken yet.

## Which shake CI takes

The list above is probably not whole: four of its stories were found by only sixteen shakes of all stories.

The commit's hash gives it. A shake from the clock would fail a commit that had passed an hour before, for a story that one shake in a hundred breaks. This way each commit meets a new shake, and any run of that commit repeats it.
