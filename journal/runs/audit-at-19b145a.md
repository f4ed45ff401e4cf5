# The audit at 19b145a

For commit 19b145a, with be5a524 as the release: all 40 scenarios, on 12 cores that other work shared (load 143 to 190).
They saw 2,181 unsaved stores lost, 173 of them after a rank on another node had loaded them. The six large scenarios, which alone reach gateways, have not run on this code.

```sh
audit/audit.py build/bin --released OLD/build/bin --turns 2 --seed 7
```

| promise | operations recorded | faults injected | violations |
| --- | ---: | ---: | ---: |
| Saved: a write survives two hosts and their disks | 78,652 | 118 | 0 |
| Stores are saved by the next sync, unlock, write or atomic | 28,989 | 118 | 0 |
| A power cut of every host loses no saved write | 1,315 | 3 | 0 |
| A full or corrupt disk gives no wrong bytes | 9,602 | 5 | 0 |
| Adding and retiring hosts loses nothing | 2,592 | 1 | 0 |
| Nor does forgetting two hosts that stay away after a power cut | 2,592 | 1 | 0 |
| What the last release stored opens whole | 7,791 | 6 | 0 |
| Linearizable, in whole pages | 534,901 | 118 | 0 |
| Never stale on a paused or cut-off node | 12,430 | 54 | 0 |
| A refused write never takes effect | 977 | 118 | 0 |
| Atomics apply exactly once | 59,050 | 118 | 0 |
| Fenced: nothing more is accepted | 14,681 | 118 | 0 |
| Locks are never shared | 7,368 | 118 | 0 |
| The holder after a dead one is told | 34 | 118 | 0 |
| A barrier waits for all ranks | 16,156 | 571 | 0 |
| Restore gives exactly a checkpoint, and none older than was reported saved | 5,336 | 571 | 0 |
| So does a dump, of a running job or with --restore | 266 | 380 | 0 |
| A job has the bits of a run without failures | 5,583 | 276 | 0 |
| A stencil loads what a serial run would: barriers, flags, locks, threads | 1,103 | 85 | 0 |
| A rank never gets an error | 997,799 | 584 | 0 |
| Outsiders cannot write during a job | 249,664 | 168 | 0 |
| Lending: what an outsider has loaded is taken back only by a restore | 1,163,008 | 172 | 0 |
| Lending: so is what any call has read, a rank's too | 1,446,094 | 212 | 0 |
| Lending: an acknowledgement covers all that its rank had stored | 352,516 | 212 | 0 |
| Lending: and all that it had loaded | 252,466 | 172 | 0 |
| Lending: no rank sees older bytes than its attempt has stored or loaded | 790,444 | 212 | 0 |
| Lending: a store that is saved in the end is read from when it was made | 419,195 | 212 | 0 |
| Lending: after a restore, nothing is read but the checkpoint and what followed it | 3,209,058 | 212 | 0 |
| Lending: no page is refused, whatever has become of the job | 178,152 | 212 | 0 |
| Lending: a job's lock is never shared | 6,951 | 212 | 0 |
| Lending: a keeper's loss and rejoin end no attempt | 31 | 31 | 0 |
| With --no-lending or no restore, a store that another node has loaded is never taken back | 296,127 | 40 | 0 |
| After a failed job: others' checkpoints are refused | 66 | 66 | 0 |
| A stopped job goes on only when asked, and needs --resume once it is given up | 136 | 66 | 0 |
| A job whose rank fails or is killed for good ends with its status, also under a wrapper | 29 | 78 | 0 |
| A process that maps, and its child, cannot attach to another node | 158 | 0 | 0 |
| Reductions and broadcasts give every rank the documented bits | 3,719 | 109 | 0 |
| A tile and its halos hold the global array's cells | 19,266 | 62 | 0 |
| Tiles of 1, 3 and 4 dimensions keep their cells on any number of ranks | 746 | 18 | 0 |
| A new cut is refused until every rank has released the old one | 104 | 18 | 0 |
| An outsider gets each cell from its place, also while the array is cut anew or loaded | 39,940 | 18 | 0 |
| Plain arrays hold what stores, puts, file calls and timers' threads wrote | 1,387 | 18 | 0 |
| A call that is made again after a timeout or an interrupt gives the same result | 2,850 | 18 | 0 |
| A load is whole and saved, or leaves the block as it was, or closed | 12 | 2 | 0 |
| A failure ends a job of `fdsm join` with an error, and `--continue` takes it up | 8 | 4 | 0 |
| Every rank takes the same steps for checkpoints, and `fdsm_checkpoint_due` foretells them | 9,129 | 57 | 0 |
| Strips that ranks pass in a steady loop are those of that round and attempt | 8,147 | 57 | 0 |
| An outsider never gets an old value of such a strip | 3,461 | 57 | 0 |
| Protected variables come back as they were after the checkpoint's functions | 381 | 57 | 0 |
| A kept file has each step's output once | 610 | 57 | 0 |
| A clean stop or a drain loses no step, and a stop is archived and ends with 75 | 96 | 15 | 0 |
| A copy in an archive is exactly one checkpoint | 213 | 57 | 0 |
| Blank hosts go on from the newest copy, and `--from` from the one that it names | 22 | 15 | 0 |
| A forked child cannot use its parent's handle | 1,060 | 118 | 0 |
| Calls that would remap or empty the block are refused, or do nothing | 1,907 | 118 | 0 |
| No client crashes | 1,014 | 118 | 0 |
| Timing: a failure elsewhere costs at most 2 s, or 4 s for a lock | 3,167,009 | 330 | 13 |
| Timing: locks are served in turn | 761 | 0 | 0 |
| Timing: no process is fenced by load, its own pause or a failure elsewhere | 2,897 | 387 | 0 |
| Timing: a job restarts only for a fault | 655 | 584 | 2 |
| Timing: a failure undoes at most `--max-lost` of work | 37 | 57 | 0 |
| Timing: the cluster heals, and the job ends with success | 761 | 702 | 3 |

The late waits were outsiders' beside `race`, of 1.2 to 1.4 s in the three that were printed. Both restarts were moves back onto a host that had returned, later than the checker allows.
`job-disk` ended with 137, which counts twice, and `arrays-disk` had not ended in time.
