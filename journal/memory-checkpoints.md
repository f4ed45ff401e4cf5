# Checkpoints in memory

Status: current.

## The problem

With a node killed every minute, the ocean lost a fifth of its time. A saved page costs 20 µs in some twenty places, against a roofline of 4, so tuning could not close that gap.
A job's patience with a silent host is the work since its last checkpoint, and one run lost 153 s to that.

Keepers that hold a checkpoint in memory cost nearly as much (17 to 19 µs a page), and would have put two committed checkpoints into retention and resets. So keepers know nothing of this level.
A restore goes back to the synced checkpoint as before, and then stores the newer pages over it.

## Which pages

A page differs from the synced checkpoint if it is dirty, or its version's interval is that checkpoint's or later. The difficulty is who knows that while pages move.

| option | result |
| --- | --- |
| Each node packs what it owns | Misses a grant that is on its way, and pages that a reset has left with a steward |
| Each node packs all that it has ever changed, and reads what has left | Right, but a page with *n* writers is fetched and sent *n* times |
| The duty moves with the grant, and the nodes count grants | A grant that comes early passes for one that is late. The model shows it (`NO_NAMES_IN_BALANCE`) |
| **The same, and the nodes add up a hash of each grant** | No message changes, since a grant has its version's interval already. A lost grant leaves the sum wrong, and the next checkpoint is a synced one |

The charge is noted where a page is cleaned, and not where a version is made. A recall can clean a page whose saved version was never adopted, and every way of saving has to clean.
An operation may be applied at an owner with no ranks, so its sender keeps a charge and reads the page.

## Who packs

The plan was that ranks pack, so that a node with many is no bottleneck. The node does it instead, with a thread for each of its waiting ranks. That uses the same cores, keeps all of it where the simulator runs it, and needs no second way to read a page.

Protecting costs up to 1.8 µs a page, more than packing. Comparing hashes before and after would need no protection, but misses a word that changes and changes back.
So pages stay open only if each of the ranks' processes has one thread, no signal handler and no MPI, and waits in the call. A process that joins meanwhile has them protected first.

## Which one a restore may use

Any whole one would be a true moment. But one that was out of reach at a restore may be back at the next, and is then from work that the job has given up.
So the job record names the last concluded restore and what it took up, and allows nothing else. Pieces are fetched and checked before that is recorded, so a holder that fails leads to an older choice.

| question | answer, and why |
| --- | --- |
| A restore that the program calls | Not the newest. A program that goes back because its numbers have blown up would get them again |
| `fdsm_checkpoint_due` | None in memory. Such a program may call `fdsm_checkpoint` whenever one is due, or wait for it and then say that it is saved |
| `fdsm_before_checkpoint` | None in memory. At first its functions ran for both kinds. But one may write restart files of its own in two slots by turns, which was enough while a restore went back one checkpoint at most. A function that only flushes can go to `fdsm_keep_stream` |
| A variable that the synced checkpoint lacks | Its first checkpoint is synced. At first a memory checkpoint made the process drop the variable's first value, so a program that went back got step 0 with the value of its last step. Keeping that value longer would not do, since a later attempt never had it. The first variable hid this, because making its room calls for a synced one |
| `--max-lost` | Each memory checkpoint carries the work since its base. Otherwise a job that fails every minute would never take a synced one |
| `--max-restarts` | One counts as progress only after a restore has shown that they serve. Otherwise a job whose memory checkpoints are always lost would restart for ever |
| Kept files | They are synced for either kind, so no checkpoint names a tail that can die with a host. A prefix keeps copies by the numbers of synced checkpoints, so it rules memory out |
| Locks | Their tables go back to the base. So any lock that a rank takes calls for a synced one. At first only a broken or unfinished section did, which [gave wrong answers](bugs/checkpoints/overlay-cuts-a-section.md) |
| A meeting to confirm the copies | Not needed. Each node waits for its own before the next checkpoint's first meeting, which is when the one before may go |

One planted bug was never caught, and was removed: not waiting for operations that are on their way. Those are unacknowledged, and no store can follow from them while all nodes are frozen, so no check can tell. The wait stays.

## Figures

The ocean on 16 ranks and 16 cores, a node a rank, 24 MB each. The machine's other cores were overloaded, and steps without any checkpoint had a mean 10% above their median of 30 ms. Each figure is one run.

| ms | the step with the checkpoint | the next | both, less two usual steps |
| --- | --- | --- | --- |
| Copies sent while the ranks go on | 57, 53 | 43, 46 | 40, 39 |
| On one machine, the ranks wait for them | 64, 106 | 35, 36 | 39, 82 |

**That change showed no gain.** The guess was that copies spread over the next step hold up every barrier. With one at each step, the median was 75 ms before and 73 after. It stays, since the pacer then measures the whole cost.

The first two checkpoints of a node take 100 to 250 ms, in fresh memory. With a gap of 100 costs, the first form then took no other for 20 s, and a kill repeated 68 steps. A gap may now at most double the time since the restore.

| steps an hour, with a checkpoint at each step | two runs |
| --- | --- |
| fdsm, in memory | 40,900; 40,100 |
| The MPI twin, three copies in memory | 27,300; 97,000 |
| The MPI twin, three synced copies. This sets memory against disk | 15,800; 23,700 |
| The MPI twin, unprotected | 142,700; 163,800 |

| one kill in about 60 s | two runs |
| --- | --- |
| Steps repeated | 49; 100 |
| Seconds until the ranks compute | 0.62; 0.49 |
| Those, the calls and the slow steps after the restart, as a share of the run | 6.2%; 9.2% |
| All time beyond the median step, with the machine's noise | 17%; 22% |
| p99 and longest step, ms | 116 and 261; 120 and 404 |

These are first failures, before which the gap is 100 costs. With a failure each minute it becomes 2 s, which by computation loses 5.4%.
A silent host among six cost 7.9 s in one run: 5.6 until the ranks computed, 57 repeated steps, and 0.6 s of slow ones. Five of those seconds are the least patience, of four leases.

## What is left

A checkpoint costs 35 to 50 ms, and the twin's about 13. With one at each step, an average node spent about 9 ms copying bytes, 3 on hashes and their cache misses, 2 on packing, and 15 polling.
A piece is copied nine times on its way to two holders, where the twin copies three times. Ranks with much sea have about twice the average work.
On one machine the holders could map the sender's pieces. A node that all ranks share sends with one thread, and has not been measured.
Between machines the pieces share the narrow window for bulk, 128 KB a round trip. With 70 fields and a delay of 5 ms, a job took only one in its first 9 s, probably for that reason, and its silent host was waited for 11.6 s.
