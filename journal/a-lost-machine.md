# The step that meets a lost machine

Status: current.

## The problem

At 400 hosts that step ended 17 s after the attempt had, where a usual one takes 3 ([where-the-time-goes.md](where-the-time-goes.md#the-step-that-meets-a-loss)). The same shows on the delayed wire:
7 hosts of one rank, 5 ms each way, `fdsm-ocean --tiles 7 --fields 70 --sync neighbours --checkpoint-every 4`, which is 160 MB a rank. After step 5 one host's link goes down and its processes are killed. Its rank joins a neighbour.

All ran on 8 cores with a load of 55 to 130, so **the times are loose, and only the counts are firm.** A usual step took 1.1 to 2.1 s. Runs of one length gave one digest. The builds differ in other work too.

| | the first step, s | resets during and after it | the shared node's faults; pages fetched from owners | from the launcher's notice to the ranks' start, s |
| --- | --- | --- | --- | --- |
| Before | 17.4, 6.6, 6.4 | 99, 101, 100 | 1,862, 670, 521; 16,849, 19,666, 21,049 | 0.8, 1.3, 1.1 |
| A survivor adopts at loads, and goes on after a reset | 5.6 | 99 | 466; 12,222 | 0.9 |
| And the other changes | 4.0, 5.9 | 0, 7 | 690, 438; 8,982, 7,963 | 0.4, 0.9 |

The first run of the first and last rows had one step more. The run of 17.4 s did not recur, so it does not show which change would have spared it. None of this has been run at 400 hosts.

One pair ran on cores of its own, with the loss after step 3 and a checkpoint at step 2. A usual step took 0.85 s. The first after the restart took 2.9 s before and 2.6 after, and ended 3.7 and 3.6 s after the launcher's notice.
So where no reset falls in that step, little is gained. Of the 2.6 s, the moved rank waits about 0.8 for its pages, and the subcycles take 0.45 more than usual.

## What was found, and changed

| finding | change | by itself |
| --- | --- | --- |
| Only a node that was new to the job adopted pages at loads, and looked backwards. With no spare, every moved rank goes to a survivor. A node's share was also the block over all hosts, which is too little where several ranks share a node | The reloader counts the ranks that have arrived, and a share is a rank's | With the next: the second row |
| Ten seconds after the loss, each of the lost host's seats is filled by a reset. That falls in the first step: 331 times at 400 hosts. Each recalls its shard's dirty pages, and ended the adoption and the loading there for good | Both go on after a reset | |
| The same resets stop the job for over a second | The restore's reset fills the seat, if the keeper has been away for a lease. The copies wait up to three leases | 99 resets became 0 and 7. The 7 were not traced |
| A memory checkpoint's pages were asked for one by one, and loaded only to be overwritten | A node claims them, with one message a shard, and opens them with the new bytes | No load and no request for them, in the [transcript](../tests/protocol/transcripts/restart_from_memory.txt). Not timed |
| The leader waited a third of a lease for the silent host, and began that only once the record had the loss | It begins when its own ranks end. If that is over early, it asks the silent ones once more, briefly | Not shown. By the timers it saves the time until the record has the loss, up to 0.3 s. Always asking twice lost all of that in the quiet pair |

A page that was never loaded has no fingerprint, and zero is that of zeros. Left so, a page of zeros that was stored over other bytes would never be saved. It gets a random one. [`spec/claims.pml`](../spec/claims.pml) has that rule and two more.
Claims made the story of a write that waits for the restore too quick to catch its planted bug, so it now holds one back.
Claimed pages were first opened in the order of their pieces, which 10 of 183 seeds refused.

*Wrong guess:* that the 18,000 seat moves in the logs of 400 hosts belonged to the loss. All but 332 came in the job's first 20 s, as shards followed their writers.

## Not built

| option | what is known |
| --- | --- |
| One wave of resets for the lost writer and the restore | The restore's order goes into the job record, whose own shard may be waiting for the first wave. That wave is also the small one: 36 shards in 0.3 s here, against 138 in 0.5 to 0.9 s. The second could run while the ranks start, which hides up to 0.45 s here. `fdsm_restore` must then prove that no rank has stored or locked since |
| Starting ranks at the loss, with `fdsm_attach` waiting | Their nodes are not known until the attempt is. It hides only what a program does before it attaches, and the ocean makes its plan afterwards |
| Moving back to a returned host only if that pays | The record would have to keep a step's time from before the loss |
| Fetching packed runs | The reload is bound by the node's processor, and not by the link. Its profile is flat: the allocator has 10%, and nothing else of fdsm's over 4%. Pages would have to be set aside, regained and loaded as runs, as they are saved |

The lowest node now logs how long each part of a restore took. Here that was 81 to 269 ms to gather the ranks, 39 to 111 to order it, 512 to 925 to put the shards back, and 11 to 34 to finish, or 389 with a memory checkpoint.

**The third step after a restart is now the slowest,** in all four runs that had one: 4.7 to 8.9 s. In two, some ranks spent 3.3 s writing their strips, with next to no processor time, which is about 330 round trips. One of those was before these changes.
In the latest, the moved rank waited 5.7 s for its halos. It looks like a page a trip while the strips are planned anew, and was not traced.
