# The simulator, and what it found

Status: current.

The design's model covered one page and safety only. Liveness, routing, locks, shipped operations, keeper
replacement, first start and checkpoints were argued, not checked, and tests with real processes reach a
given race once in thousands of slow runs. All figures here were measured, on a busy 32-core machine.

## Choices

| question | chosen | set aside, and why |
| --- | --- | --- |
| Checking linearizability | Unique values, so that a history is checked without search (Gibbons and Korach); additions of one bit each for counters | A Wing and Gong search: each store that may have been lost doubles its work. Not built |
| Making short runs collide | Programs act in bursts on a common beat. Half of the faults strike just after a beat, half as a chosen kind of message is sent | Steady load: a run must last several leases, and nearly all of its operations would meet no fault. Not built |
| Mixing | Each seed uses a few kinds of fault and of call | All kinds in every seed hides states that need one kind many times over |
| Programs | Coroutines, so that a rank reads like a real one | Callbacks |
| Planted bugs | One patched copy of each source file, with all its bugs behind run-time switches: one extra build of 16 files | A build for each bug; switches in the product's own source |

A seed costs about 12 ms of CPU, with a flat profile, and one with 1,000 hosts about 15 s.

## Finds

The core was written before it had ever run. Its first 2,000 seeds had 29 failures, all of liveness. The worst
finds were the rarest: one lost an acknowledged write, and replacing keepers could lose pages. Frequencies count the
seeds that were run when each was found.

| find | how often | fix |
| --- | --- | --- |
| **A reader was evicted while its request for the page waited, and then built on its old copy** when the grant came. An acknowledged write was lost | 1 in 900,000 | A grant's bytes replace a copy that differs |
| **Retiring a working keeper left its pages with two copies** until the background copying ended, and the next replacement did not wait. Three retirements and one lost disk left a page with none | 2 in 40,000 | Such a reset copies before its record is accepted, one shard at a time. Any replacement is called off if the outgoing keeper may have the last copy |
| The first version of that fix left the keeper out of the generation when it called a replacement off, so resets followed each other and the last copy was never made | 1 in 170,000 | The keeper is sealed and admitted like the rest |
| A retired keeper that was late to answer the recall was taken for a failed one, and two lost disks then left it with the last copy, which nobody asked for | 1 in 500,000 | It counts as working while it answers heartbeats. A version that no keeper has is sought among the other hosts |
| A holder that had lost its lock had its reads answered, and its unlock succeed | 4 in 20,000 | Both wait while the lock is in doubt |
| A node that was heard but could not hear kept its lease for ever, and so its pages and copies. Its repeated saves also counted as progress in a recall | 2 in 20,000 | See below |
| Two tenants kept their leases although no single relay joined them, so a request waited for ever | 2 in 30,000 | The sender tells the keepers, who reset if both are alive. An unreachable steward goes last in the next turn |
| A keeper that woke from a pause took the record but never an `Open`, so its shard never showed as whole | 1 in 70 | The steward keeps reminding |
| With two keepers dead and one retired, every reset tried to replace the retired one, and could not | 3 in 20,000 | Absent keepers go first |
| A keeper that answered a recall and died before it was drained kept the reset from starting cold | 9 in 30,000 | It no longer counts |
| The first reset waited for a host that had been declared lost | 1 in 60,000 | It does not |
| A steward with a slow disk waited for its own record | 1 in 40,000 | Three other disks suffice |
| Each writer in a page's queue found out by itself that a keeper's disk was slow, at 30 ms a time: waits of up to 2.7 s | 4 in 200,000 | The keeper says so in its batches |
| Two retired keepers each tried to replace the other, and the outgoing one took the steward's silence for death | 1 in 350,000 | It is reminded until the shard opens |
| Two keepers that could not hear the steward had the shard reset forty times a second | 1 in 350,000 | A generation serves for a third of a lease before a writer is suspected |
| Resets for a replacement ran before the steward had a candidate, each restarting the wait for a dead holder's lock: 4.5 s | 1 in 60,000 | Keepers look for a candidate a lease early |
| One process's doubtful lock held up other processes' writes to the page | 1 in 20,000 | A bundle that was never sent is formed again |
| Overtaken batches were dropped, a gap in the channel showed only at the next heartbeat, and a lost registration was repeated slowly: 0.25 to 0.75 s each, on top of a lease | 5 in 20,000 | Late messages are taken, and both are repeated promptly |
| A relay that worked one way replaced one that worked the other; an answer about an old batch made a broken route look mended | 1 in 40,000 | A relay is kept while batches get through |

### A node that cannot hear

The first fix stopped renewing a node that had echoed none of our batches for 0.4 of a lease. That made it live,
but waits reached 2.35 s, since the lease was counted from the moment of noticing. Now a node that has had no answer
says so in its batches, and takes no renewal from an older echo. A keeper that also sees no echoes may then count the
lease from the last batch that the node heard, and waits stay under 2 s. Both signs are needed: on the tenant's word
alone, keepers that had merely stalled would end healthy leases.

## The longest campaign

At commit b5f9315, seeds 1 to 525,000 broke no safety check. Four missed the bound of the liveness phase. 

| seed | cause | now |
| --- | --- | --- |
| 6750 | Two retired keepers ran rival resets | Passes at that commit with only the fix above added |
| 116941 | A bundle sent before a reset waited for the locks of all its processes | It is sent again without the doubtful operations. The number of results tells which form was applied |
| 328866 | Two keepers, each two relays away from the requester, handed the shard to each other for ever | An unreachable steward's turn passes on round the seats |
| 367051 | 1.45 s for the reset, then 0.65 s for a new owner to find that a partition hid two readers. The phase allowed 2 s for the partition, a restart and lost messages together | Not fixed, and the check is unchanged |

## A second look at the checks

**Freeing a lapsed holder's lock as soon as its shard opens was unsafe as first written.** A holder that gave up one
generation with most of its lease left, and lapsed at one keeper in the next, lost its lock while it still used it.
Reading the code found this, and a scenario showed two holders; no seed had. A lapse now counts only in a generation
that is a lease old, which a dead holder's is anyway by the time that its lease has run out.

| check | what it missed | now |
| --- | --- | --- |
| A lock's holder is judged by when its read was answered. That is right: a pause may follow the answer | Whether an overtaken holder had been told of its own predecessor's death | It is checked, and so is the refusal of a former holder's write |
| The wait during one failure | Requests that only the healing set free; many cut links of one host; requests of the host whose disk or link had failed | All are checked |
| The liveness phase leaves out keepers that lost their disks. That is right until they have caught up | Those that had caught up | They take part once a reset reports all copies made: 80 of 2,231 phases |

With many links of one host cut, 9 of 12,000 runs broke the 2 s bound, by up to 4.8 s. Relays were drawn at random or
copied from the other end, whose relay may work one way only. Now each usable relay gets its turn, and the one whose
batch is echoed is kept. One run then waited for a lock until the cut healed: its holder's host could not hear,
registered in each generation, lapsed at once, and so had the shard reset twice a second. Keepers now ignore a
registration that has already lapsed. That leaves 4 of 30,000 runs over 2 s (2.002 to 2.42 s). Two have over 40 hosts,
where the check allows 4 s. The other two have five and six hosts, with seven and eight directions cut, and fail it.
Each broken link on a request's path takes about 0.65 s to notice.

Taking turns alone was worse than before where 60 hosts have one bridge: 16 of 40 runs were late, against none. So the
relay that last worked for any node is tried first.

Seeds 1 to 150,000 at commit 2efa237 broke no safety check, and one of liveness. A steward that heard too few of the
keepers that count recalled them for ever, so that no other took over. It now falls silent until it hears enough.
Seeds 1 to 130,000 at cbc4ea6 had one miss, behind a partition with one bridge, before the last change to relays.
At 656b00a, with all of these fixes, seeds 1 to 100,000 passed.

Seeds 1 to 1,000,000 at 7cef605 found one wrong answer: seed 241817 applied an addition twice ([protocol.md](protocol.md)).
At 47a9838, with that fixed, seeds 1 to 1,000,500 broke no safety check. Two missed a bound. In 685042 a
healthy node waits 2.28 s. In 861485 the owner cannot load a page from the three keepers that were healed; its bytes
appear to be only on keepers that are still away, after several retirements and crashes. They led to
[recovery-time.md](recovery-time.md) and [catching-up.md](catching-up.md).

Seeds 1 to 1,000,000 at e882d98 broke no safety check, and 18 of liveness. In 17 a node spun: pages that were opened for
writing again, unchanged, pushed each other over the dirty limit. In one, a batch from before a partition arrived 0.7 s
late and renewed its sender's lease from then. With both fixed, at 8bd74c1, the same million passed in ten minutes.

## Paths that the seeds did not reach

`--paths` showed relayed copies in 30 of 60,000 seeds, because a relay needs nine readers and a burst. No seed had two nodes
on one machine, and no fault test had two at one address, so none met a ring. Two seeds in five now lower the thresholds, and
18,865 of 100,000 relay a copy; one in five shares machines. None of this broke a safety check. These runs found:

| find | how often | fix |
| --- | --- | --- |
| **A crowded shard never got its third copies.** It put them off for a lease after each reset, and a replacement that needed them reset it once a lease | 4 in 100,000 | They are put off only after a generation that has lasted three leases. Half a lease of delay was set aside: it only moves the race |
| **After a power cut a shard stayed closed.** Four stewards fell silent for lack of the fifth keeper, and with that stopped their heartbeats. The fifth came back empty, and knew nothing of its seat | 1 in 100,000 | A silent steward keeps in touch |
| Batches that had waited out a cut passed for round trips of 3 s. Their sender was then cut off again, and waited for 13 s | 1 in 100,000 | A link whose echoes stood still for a lease gives no samples of that time |
| With three machines, every save went to a slow disk that was alone on its machine, and waited for its hedge | 1 in 200,000 | Spreading counts for less than any trouble |

A million seeds at f433b7d then broke linearizability twice. One was the simulator's fault: a program mapped the block through a
paused node, which in life cannot answer. The other **lost an acknowledged write**. Only the steward stored a replacement's record, but
after a restart it told everyone the new set. It and a second holder were then declared lost. The cold reset counted the empty
newcomer among its three, and never asked the retired keeper, which had the last copy. Such a reset now goes back to the seats of
the last record that a survivor has. Giving up instead was set aside: it is as safe, but leaves the shard closed for ever.

The first version went back only if fewer than three of the old set had reported. That is not enough: a disk that has gone back in
time reports too. A seed of the same million showed it, as a shard that never became whole. So a cold reset always goes back, and then
needs the keeper that was to leave, or an operator's word that it is lost.

One cause of late answers is left, in about one seed of 200,000. A writer with unsaved stores reaches only two keepers, and the
reset needs one of those. That keeper goes on renewing it for an idle lease, and then waits out that renewal.

At 93d0819 the same million, 3000001 to 4000000, had no safety failure and seven late answers, whose causes are in [routes.md](routes.md): 3091411 and 3478991 stall in
calm weather, for 0.18 and 0.45 s; 3140181, 3260841, 3460279 and 3881501 are not served within 1.67 s with three keepers; 3904361 waits 1.77 s.

## With lending, pushes and advice

Seeds 3000001 to 3800000 ran at f1019e7. That is 800,000 of an intended million, in 25 minutes on a busy machine. 43 failed.

| failure | seeds | cause | now |
| --- | --- | --- | --- |
| **A rank read bytes older than another rank's store** | 1: 3465833 | The store went to a page that an outsider had left writable, before any keeper knew of the attempt. The node was cut off, so the store was lost and the attempt went on | Fixed at c7618cc; see below |
| A checkpoint or restore outside a job was refused | 32, such as 3008753 and 3133996 | The check was wrong. A dead launcher's change of the job record landed after the next operator had read it, so a job was running | The check demands that a later attempt is active. All 32 pass with that alone |
| A process was fenced in calm weather | 5, such as 3243369 | It had exited under 2 ms before, and the job was closed before its node heard of that | Harmless. The check now says so; see below |
| A job stalled in calm weather for 0.18 to 0.20 s | 3: 3299131, 3416856, 3725337 | Random advice kept page after page for the 50 ms that advice may, and the ranks' waits added up | The check allows for them; see below |
| A job on 57 hosts stalled for 0.18 s | 1: 3473057 | A gap in a channel, as in the next row. The requests were held up behind it, so the presses found nothing at the owner | Fixed; see below |
| A read on 63 hosts stalled for 0.27 s | 1: 3637674 | Reordered batches left a gap in a channel until the next heartbeat, because complaints are rationed | Fixed; see below |

The first seed stored a microsecond before its node's turn, which a real rank cannot do, and a simulated one now waits as a real one does. But the gap was real:
a join only asked for the writable pages to be protected, and one that was held for a thread stayed writable. A scenario shows that without the fix. The seed itself
passes only with the wait.

At e70f565, with these changes, seeds 3800001 to 3830000 had one failure, 3809297, another fence of a process that had exited.

Of seeds 1 to 600 at f1019e7 with `--hosts 48 --weather one-failure --load clients`, two missed a bound, both with a lease of 0.4 s. In 566 an owner evicted a dead
reader, served its old request, and handed it on in the copy set, so the next owner waited again. Grants now leave such readers out. In 333 a lock's long
queue took 1.083 s against 1.067 s while one disk was slow.

Two seeds of an earlier build had a cut-off node spin. That build's prefetcher looked at a process every 200 us without end, which 3e85af6 stopped. None of the 830,000 spun.

## The last open seeds, and a million more

Seeds 4000001 to 5000000 ran at 9c3d9d4, and broke no safety check. 19 failed otherwise, with the same three causes as above.

| failure | seeds | cause | now |
| --- | --- | --- | --- |
| **A calm stall of up to 0.27 s** | 4504894; earlier 3473057 and 3637674 | A receiver holds 16 batches that come early, drops the rest, and complains. A complaint within 20 ms of the last was dropped, so the second gap stayed until a heartbeat | It is put off to the next tick. `TwoLinks.GapThatOpensJustAfterAnother*` |
| A fence in calm weather | 9, such as 4115156 | Each rank had exited 0.4 to 1.7 ms before, and its launcher had closed the finished job | The check allows just that |
| A calm subcycle of 0.18 to 0.22 s | 9, such as 4815988 | Random advice kept three or four pages in turn for the 50 ms that advice may | The bound is as before for two such stays. With more it is their time and 62 ms |

The last two rows change checks. At 295b612, where those seeds still take nearly the same course, one fails the new bound too: in 4051895 two stays
and a late subscription's timer add up to 0.186 s. A budget for a node's stays was set aside, since processes that take turns need one after another.

**The exemption from the check of fences hid no fault.** The lifetime workload ends attempts on purpose, so it was allowed any fence and any broken lock, and both jobs were under one
failure. Now each program says which fences it has brought on itself: the end of a doomed attempt, a lost page, or a lock that a restore took. A lost page is checked against the ledger, as a refused call always was.
Any other fence on a host that no fault struck fails the seed, in every weather but a storm. Reading the reasons found one wrong message: a restore's taking a lock was blamed on the node.

Two late answers are queues, and are not fixed:

- **333** (48 hosts, at 9c3d9d4). The slow disk cost 76 ms, once: its own node saved a page there, and waited for its hedge. The other second is 15 holders of a lock, each of whom stood in the page's queue
  behind about 17 writers that took no lock, at 4 ms a save. The bound shrinks with that seed's lease of 0.4 s, and the saves do not. Serving a lock's holder first would shorten it, at the price of the queue's fairness. That is not built.
- **3091411** stalled at 93d0819 while some 50 hosts saved one page in turn ([routes.md](routes.md)). It passes at f1019e7 and at 9c3d9d4.

At edde9ba, seeds 7000001 to 7070000 passed, and so did 90,000 of calm weather and 10,000 of one failure. At 2b17576, of seeds 1 to 800 with 48 hosts, only 333 was late, by 4 ms.

## A million at c80e374

Seeds 5000001 to 6000000 gave no wrong answer and lost nothing, and none stalled in calm weather. Three failed.

| seed | failure | cause | now |
| --- | --- | --- | --- |
| 5512705 | **An outsider was ended for a lost page that it was not waiting for** | Its load had been served, but it stayed among the page's faulters while a guess at write access was outstanding. The check of fences for lost pages, which is new, found it | A served load leaves the list. `Lending.ProcessWhoseLoadWasServed*` |
| 5176993 | A survey called a healthy keeper missing, for good | The surveyor had never spoken to that new host, and its courier for it was dead. A survey only pings, and only a wanted link searches for another way. The shards were whole | A survey keeps in touch with those that it has not heard, and the seed passes. `Finding.ASurveyLooksForAnotherWay*` shows it with a cut link, and `protocol.planted.survey-only-pings` that it fails without the fix |
| 5690104 | A restore outside a job was refused | The workload was wrong. A dead launcher's change of the job record took effect after the last operator had read it, so a job was running | The last audit ends such an attempt first |

Of seeds 1 to 3,000 with `--hosts 48 --weather one-failure --load clients`, five missed the simulator's bound, which is 4/3 of a lease and twice that for a lock. None is fixed.

| seed | wait | cause |
| --- | --- | --- |
| 447 | 1.68 s against 1.67 | The reset for a paused host took 1.3 s. That host was also the courier of a reader's answer to an invalidation, which cost another 0.38 s |
| 810 | 1.84 s against 1.67 | Two readers crashed at once, one of them the other's delegate. The owner asked the second only when the first had been evicted, and waited 0.54 s more |
| 333, 1090, 2949 | 1.07 to 1.15 s for a lock, against 1.07 | The queue described above: 190 to 320 turns at the page during the wait. No fault had struck in the first two |

## A million at 8b6d876

Seeds 6000001 to 7000000 gave no wrong answer, lost nothing, and had no late answer but one, which never came.

In 6449856 a job's last checkpoint overlapped, and was committed. The root of its last meeting sent the word to leave, and one copy was lost with a connection. The root's rank finished and synced,
and 9 ms later its host was cut off, and then restarted. No rank was lost, so the attempt went on. The new start knew nothing of the meeting, and the other node repeated its arrival for ever.
A node now ends the attempt when a partner whose word it lacks has restarted since it last spoke in that attempt (`Barrier.PartnerThatFinishes*`), and the seed passes.
That leaves a job whose only meeting loses its only word in this way. It was not tried with real launchers.

Seed 82287 at f8aa209 stalls for 0.181 s in calm weather, where 0.179 s are allowed. The time is a whole subcycle of a job on 60 hosts, whose cells share one page.
The page changes hands 140 times in it, with at most 4.4 ms between two, and more than 50 of those wait for a save. No pause is as long as a timer for failures.
The bound does not grow with the ranks. It was left as it is. `KnownWaits.SixtyHosts*` shows the same with slower disks (`long-round-counts-as-stall`):
each store must be saved before the next host sees it, so the round lasts at least 60 saves.
Seeds 1074878, 1077348 and 2058747 are of that kind, with 0.19 to 0.21 s on 44 to 64 hosts. One page moves or is saved at least every 11 ms throughout, and no host saves it more than three times.

## Wrong guesses

- Many seeds do not make up for aimed ones. Of 30 planted bugs, 20 fell within 400 seeds and 7 within 3,100, but three
  rules of the reset survived several thousand. Eleven now have scenarios, and faults gained rival stewards, flapping
  links and the loss of one kind of message.
- The checks were wrong three times. A keeper that has an `Open` but no record is not caught up, nor is one whose lost
  pages are still being copied back, and a replacement under way can unseat one of the three keepers that were healed.
- Waits over 2 s behind many cut links were first put down to the number of links, and left unchecked. Most came from
  the search for a relay.

## Known limits

- The seeds have no limits on CPU time or bandwidth; their overload is stalls of up to a third of a lease.
