# Pages that ranks update in turn

Status: current, but for the end of a line: see [chasing-a-page.md](chasing-a-page.md).

**The problem.** The ocean's ranks add their row sums into shared pages with the processor's atomics, meet, and rank 0 reads and zeroes them. At 400 ranks on 100 machines that took 370 ms
where the twin's tree takes 10 ([where-the-time-goes.md](where-the-time-goes.md)). With one writer a page, the least is one trip for each machine that writes it, one to ask and one to bring it home.

## Where the time went

From a log of every fault, request and grant of those pages, in the ocean with waits.

| where | what the log showed |
| --- | --- |
| 9 hosts of one rank, 10 ms apart | 17 trips from the first fault until the barrier was over: 10 handoffs, and 5 in which the page lay idle while all requests were elsewhere. They took up to 8 hops |
| Why they were elsewhere | A hint that had been right by chance was trusted, and led down the last step's chain of owners. The steward had not heard of the handoff to rank 0, which was planned. And a request that is one trip behind a page never gains on it |
| 4 hosts of 4 | Machines were visited in the order in which requests arrived, and some twice |
| One machine, 16 ranks | 12 handoffs of 100 to 400 µs. Requests cost nothing, since they catch up during the first turn. From the page's opening to its leaving takes 100 µs if the rank next faults, and 200 to 370 if it goes on to the barrier: the node shares the rank's core, and gets it back only there |
| Rank 0's pass | Its script should bring the pages home during the barrier. In most steps it had been suspended, and rank 0 faulted on one page after another. The script was blamed for each page that a late rank took from it, even one that it had not fetched |
| With a script for the additions | The planned order put neighbours far apart, so nearly every handoff crossed the wire. Presses chased the page for ever: 16,000 hops for 187 presses in one simulated run |

## The design

| part | rule |
| --- | --- |
| The line (`coherence/usher`) | The steward sends each writer to wait at an earlier one, with the epoch that it knew when that one asked. The old rule for requests that overtake a grant then parks it, or passes it on. No message changed |
| Followers | A writer waits at the first of its machine, and nobody waits at it. If it comes too late it returns to the steward, and leads |
| Doors | Writers of one machine that have met at the page ask the lowest of them, which lets one go to the steward. The others are in place at once, and not two trips later |
| The owner's machine first (`coherence/stays`) | A writer passes only those that joined the queue after its last turn |
| The planned order | A machine's nodes follow each other in it |
| Hints | A page that comes with a third writer waiting ends the trust in its hint. A queue's last writer is forgotten at the next meeting |

Lines and doors are not used on one machine, nor for guesses and tickets, which must wait where the owner sees them.

## What each part gains

Simulated, on six drawn shapes of 5 to 12 machines with 1 to 4 ranks each, whose ranks come within one trip of each other (`Turns/*`). Means of eight rounds, summed over the shapes, which have 50 machines and 125 ranks.

| a round | handoffs between machines | requests between machines | trips from the first fault to the last store |
| --- | --- | --- | --- |
| No line, followers or doors; the owner's machine still goes first | 104 | 983 | 109 |
| All but followers | 77 | 178 | 81 |
| All but doors | 62 | 239 | 64 |
| **All** | **57** | **121** | **60** |
| With a script for the additions, while presses chase the page | 55 | 1,608 | 53 |
| **With a script** | **52** | **684** | **51** |

The ocean on 4 hosts of 4, with a node a rank, made 9.0 handoffs between machines a step and makes 7.4; with barriers 10.7 and 7.6. Those are single runs.

## What it costs elsewhere

`fdsm bench` on 4 hosts of 3 ranks, 0.3 ms apart, in single runs of a second. The two builds also differ by other changes. Jain's index was above 0.999 in the first three.

| a second | before | after |
| --- | --- | --- |
| `stores` | 1,628 | 1,641 |
| `fetch-add` | 3,678 | 3,716 |
| `lock-updates` | 579 | 612 |
| `scatter`; `histogram` | 0.66; 0.75 | **0.52; 0.54** |

The last row is **not settled**. Three more pairs of `scatter`, on crowded cores, were 2% quicker, 11% slower and 13% slower, and fetched no more pages.
Six simulated rounds of scattered stores on that shape took 22.9 s over four seeds, 22.7 without the line, and 21.2 with the old planned order; seeds differ by more than that.
There, with or without these changes, the rounds after the first took about twice as long as the first, which has no script.

## The forcing

Not changed, and only reckoned. It has 31 pages, and each of 400 ranks gets about four straight from rank 0. That is 6 MB a step from one machine, as much as all else that the twin's machine sends.
Sending a strip once to a machine would cut it fourfold. Beyond that it needs readers that pass imports on, as they do copies.

## What failed, and wrong guesses

- **Followers without doors** showed no gain in one run on 4 hosts of 4. The page reaches a machine's first writer two or three trips after its fault, and the others' requests need two to get there.
- **A line that anybody may join at any time** starved a load for 115 turns of 23 writers. A line's page never rests, and its grants carry no queue, so a request that chases it finds nothing to wait at. Now nobody joins one line twice.
- **Those that wait at the next owner went ahead of the whole queue,** which was fair while that happened at one owner a round. In a line it happens at every owner. They now pass only later requests.
- **The steward lined up its own request and then sent it by a guess.** A wrong guess brought it back, to be lined up behind those that waited for it. The model had that rule, and the code broke it: 5 seeds of 2,500 hung.
- **Holding back rank 0's guess until the last writer has been** was not built. A page that goes home early costs a late writer one trip more, and one that is held too long costs rank 0 two.
- **Shipping the additions to the owner** was not built. Each of a rank's 216 instructions would wait for its own answer.

## What is missed

- The bound on fairness starts when a request joins the queue. Counted from the fault, among writers that never pause, another has had up to 6 turns, with the line or without it.
- A handoff on one machine is no quicker. It needs the rank to pass the page itself, or to give up its core before its work at the barrier.
- The ocean's step was not timed on idle cores, and nothing here on 100 machines. A page of the reference ocean has about 18 machines, so it should take about 21 trips.

## A rule that had no planted bug

`Stays::prefer_this_machine` lets a writer pass only those that began to wait after its last turn. The bug that was planted there, which let it pass all, was caught by luck, and escaped after other changes.
A story of four writers of one machine that never pause passes with and without the rule, so something else also lets a far writer in. That was not traced. The story stays, and the mark is gone.
On machines of 1, 1, 1, 1 and 4 nodes, with writers that pause for about 1 ms, the bounds of `NobodyIsLeftOut*` failed in two shakes of three, with the rule. Those count turns from the fault, while a far request is still on its way.

Later: a writer that has just had its turn asks the queue's last writer, and so is never in a place to pass it. The rule matters only for one that has been away for a tenth of a lease.
`Turns.AMateOfTheOwnerPasses*` stages that with slow saves, and catches `machine-keeps-the-page` again. The uneven shape is `Turns.NorWhenOneMachine*`.
