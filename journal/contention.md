# 150 writers on one page

Status: current.

**The problem.** A page that moves for each write thrashes, and without one order some writers starve.

Figures were measured with `fdsm bench NAME --durability memory --seconds 2` at 4cd3c86, on 16 cores of an otherwise idle AMD EPYC
guest. Each is the median of three runs, with the range in brackets. Those marked *(notes)* are the founders'.

[handoffs.md](handoffs.md) has the later work on stores and locks in a job, whose handoffs are not saved.

## Atomics (`fetch-add`)

| design | a second | p50 wait | Jain |
| --- | --- | --- | --- |
| A handoff for each (`ship_operations=false`) | 2,670 (2,326 to 2,821) | 55 ms | 1.000 |
| Shipped to the owner, who saves them together (`combine_operations=false`) | 34,063 (29,344 to 36,842) | 4.3 ms | 1.000 |
| **The same through delegates** | **45,159 (44,159 to 47,668)** | **3.2 ms** | 0.994 to 1.000 |

With plain shipping the owner's one thread is the limit: it receives, decrypts, encrypts and sends a packet for every call. So once
24 nodes share a save, it names a delegate for each group of √hosts neighbours. A delegate keeps one batch under way and collects the
next meanwhile. Bundles stay whole, so receipts and exactly-once need nothing new, and a delegate is a writer, whose loss resets the
shard anyway. The owner's own program first kept its shortcut, and Jain's index fell to 0.99. It now goes round like the others.

The target, twice Valkey, is **missed**: at c1a3ea5 fdsm has 0.61 times Valkey's best in memory and 1.32 times on disk. A call costs 160 µs of processor time,
because it wakes a program and, twice, a node (calls.md), so 16 cores allow 100,000 a second. Valkey's 150 clients are four threads that
seldom sleep. Binding each node and its program to a core cut the cost to 116 µs, but left the rate as it was.

Since heartbeats travel in rounds, half the runs have a wait of 27 to 48 ms, which is over ten medians. With rounds compiled out, none of six did. The likely cause, not
traced: the busy shard's keepers pick couriers that then all dial their columns at once.

## Plain stores (`stores`)

| least hold | handoffs a second | stores a second | p50 wait |
| --- | --- | --- | --- |
| 1 µs | 1,058 (875 to 1,081) | 8 million | 118 ms |
| **20 µs** | **978 (893 to 985)** | 8 million | 129 ms |
| 200 µs | 754 (748 to 790) | 10 million | 161 ms |
| 1 ms | 468 (456 to 479) | 13 million | 273 ms |

A page stays in any case until its thread has run, so 1 and 20 µs differ by no more than the runs do. 20 µs lets a thread finish a
loop over the page. Longer holds trade waits for stores. Jain's index was above 0.995 throughout.

- **Order.** With a first-in, first-out queue, a thread that faulted late swapped places with its successor: 13 to 16 waits a run were passed
  twice. A request now names its last turn, and goes ahead of those who have had one since. That leaves 0 to 3 in a run of about 2,000
  handoffs, presumably writers whose request was a whole round late.
- **Binding** a node and its program to one core is far worse: 243 a second against 1,292.

### Where a handoff goes

From time stamps in every process, as medians at c1a3ea5 less its last change, in µs:

| step | |
| --- | --- |
| The store lands, and the node protects the page | 39 |
| Three saves go out, one cold `send` after another, and are answered | 156 |
| Discard, send the grant, and decode it | 130 |
| Install, and wake the thread | 82 |

That is 407 µs, and the mean is 530. What was tried, against 1,100 a second (1,080 to 1,140) at 681220a:

| design | result |
| --- | --- |
| Keep looking while the thread starts on another core, and let go once the page has changed | **Adopted.** The first step took 350 µs, because each look doubled the wait for the next |
| The node steps off a core on which the kernel has woken its thread | **Adopted.** That happens in a fifth of the handoffs, and the node then waited 1 to 3 ms. Slow handoffs fell from 17% to 5% |
| The writer after next is told to wake up, and polls | **Adopted**, while cores are free and saves are quick. Not measured alone |
| A writer that has just had its turn waits at the last one of the queue that it handed on | **Adopted.** One hop, and no chase |
| The queue goes to the next writer during the save | Sending 150 requests took the owner 110 µs, longer than the save |
| The queue waits in stretches of ten, each at the writer before it (ae02f73; removed in 4e8cedd) | 1,312 a second against 1,257, but a stretch that was late let others go twice: 58 to 517 times a run against 2 |
| Every waiting node polls | 761 against 1,226. Off where nodes outnumber cores |
| The grant beside the save, with the keepers answering the next owner | Not built. It would hide one hop of three, and change the rule that the model checks |

The result is 1,680 a second (1,670 to 1,720) in runs of 3 s. The first round takes 0.4 s of those, as each writer connects to the next.

The target of 8,700, or 115 µs a handoff, is **missed** fivefold. With every process already warm and polling, a save takes 51 µs and a read fault 75, so that is out of reach
while a store is saved before it is seen. Central-DSM's 8,720 *(notes)* has no fault, no thread to wait for and no copies to save.

"Nobody is passed twice" is **missed** too, by 1 to 3 waits in 5,000. Traces show the page going round in exact order. In those turns the page came and left
without the writer's addition, presumably because its thread was held up. Taking 10 µs on a processor for proof that a thread had run lost 20 to 40 turns a run. A writer now has
400 µs unless the page changes, and the least hold counts from the change.

### Two rounds for one store

The audit found stores that waited 1.05 to 1.34 s for a page that 72 nodes write, with no fault, while 167 to 411 later writes finished. Most of those
were calls, which share the next save wherever they stand in the queue. But a trace of that page showed a defect too. A writer that has just had its turn waits at
the last one of the queue that it handed on. When the page got there, its request went to the *end* of the queue that had formed meanwhile, and waited a second round.
The rule of last turns could not help, since it stops at a read or an older writer. `stores` never shows this, because there every writer waits that way. 0.1.0 has it too.

Such requests now go ahead of the queue that comes with the grant. Those that only overtook the grant name its epoch, and still go behind, or they could starve the rest.
`MixedCrowd` counts the turns. These are from one traced run each of `audit/audit.py BIN --seed 2 --seconds 70 --only load-memory-crowd --fault kill-client`:

| requests for the page | before | after |
| --- | --- | --- |
| That waited at the last writer: median handoffs until served | 44 | 28 |
| Of those, passed twice by one node | 2,089 of 2,751 | 0 of 2,376 |
| The others: median handoffs | 24 | 29 |
| Of those, passed twice | 0 of 6,874 | 8 of 7,344 |

In seven alternating runs on a shared machine, `stores` made 1,696 to 2,263 handoffs a second against 1,739 to 1,944 before. The audit's command then passed, but at a load of 59 where it had failed at 159.

A round still takes as long as its holds. In those runs 1,010 and 698 holds of the page or a copy ran to their limit of 20 ms, beside some 9,900 handoffs. The trace does not tell threads without a processor
from threads that go between a few hot pages, which `paging/faulter` takes for one instruction that needs two. A thread that misses its hold waits another round.

*Wrong guesses:* a chase, delegates and couriers. One request in 14,000 took six hops and went to the last writer, and no shipped operation waited over 0.23 s.

## Locks (`locks`)

A section has two saves in series, the page's and the lock's, and then the next holder fetched the page: nine one-way trips and four local wake-ups. Now a release
names the pages that the section wrote. The steward tells the next holder as it starts to save the lock, and the page comes straight from the last holder meanwhile
(`prefetch/sections`). Only pages that the last two sections both wrote are named, so a lock over a hash table fetches nothing in vain.

1,360 sections a second (1,280 to 1,460) at c1a3ea5, against 637 (635 to 708), with Jain's index above 0.999. A section takes 565 µs: 222 until the page is saved, 45 to reach the
steward, 200 for the lock's save, and 100 to wake the holder. The first round takes 0.7 s of a run of 3 s.

- Answering an unlock before the lock's table is saved was set aside: the next holder could be told of a death inside a section that had ended.
- Saving the successor's name ahead, during the section, would take the second save off the path. It changes the stored table and recovery, and the page's own move takes as long.

## A slow disk under contention

The simulator found that each new owner discovered a slow keeper for itself, so one disk cost every writer in the queue a late save. Avoiding
the keeper for a doubling time did not help, for the same reason. A keeper now says in every batch that its disk is slow.
