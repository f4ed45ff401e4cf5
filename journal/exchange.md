# A lean exchange

Status: replaced by [pulls.md](pulls.md) and [learning-plans.md](learning-plans.md), but for unmapping and scheduling.

With lending, a subcycle of the ocean waits for no disk. What is left is paging, bookkeeping and wake-ups. Figures are for 16 ranks on 16 cores of a
32-core virtual machine, with no checkpoints and memory durability, unless they say otherwise. They are medians of 20 steps of one run each.
Most come from a busy machine, so the timelines and counts are better evidence than the totals.

## The roofline

The twin takes 33 ms a step over shared memory, and 44 over TCP. Strict protection adds, for each subcycle, six unmappings, six mappings, a protection and its
lifting. A bare program that does only that, with a node process beside each rank, takes 46 µs an exchange, and 185 µs if it punches holes. With 670 halo
pages at 1.8 µs, the least is about 33 + 5.5 + 1.2 = 40 ms.

## Who unmaps

A punched hole takes locks that all nodes of a machine share. In a timeline, five holes took 200 µs of a 390 µs subcycle. Only a process can take a page out
of its own page table and leave it in the file.

| option | result |
| --- | --- |
| The node wakes the rank to unmap, and waits for it | A prototype. Two more context switches a beat |
| The node lists pages ahead, and the rank unmaps them on its way into the meeting | Chosen. A page that was mapped again after it was listed, or whose rank has not got there, is punched as before. So a wrong list costs only time |
| Keep the userfaultfd's remove event | Argued. It blocks each run's unmapping until the node has read it |
| Guard regions, which raise no event | Argued. A racing thread would get SIGSEGV |

Without that event, a raw `MADV_REMOVE` must be noticed in another way. inotify reports it, and the node's own mapping raises SIGBUS at a hole, so zeros are never sent or saved.
At first that left a gap: an explicit read of that very page filled the hole with zeros, before the node had looked at inotify. A program now reads through a private
mapping with a userfaultfd of its own, where a hole gets a stand-in and the read misses (`paging/block_view`). SIGBUS would not do there, since a read may fairly race with a
discard, and asking inotify would not, since its event comes after the hole.

*A wrong guess:* the first version listed a page before it had installed it, so every page counted as mapped again and was punched. The step fell from about 100 ms to 75 once that was put right.

## Who keeps time

Readers used to learn each page's life from the beats at which it was invalidated, and the owner opened a page only if its last version had differed. Now the owner, which sees the
faults and the bytes, learns the gap between writes and stamps each copy with it (d427d7b).

- **The gap is the smaller of the last two.** A loop's last gap is longer, and a needless exchange costs less than a fault and an invalidation.
- **A store of the same bytes leaves no trace.** The owner presumes one, and leaves the page protected after 3, 12, 48 and so on, to see whether it faults.
- **Subscriptions were not made to stand.** A reader must say that it has given up its copy anyway, so the same message renews, for runs of pages. A subscription stays an ordinary read
  with a serial, and needs no new rule of safety.
- **Copies were not packed into runs.** They already share a packet and a page-table call, and a copy's own fields are a small part of its cost. This was judged from a profile, not tried.
- **Without lending** subscriptions still wait for the copies that go the same way, and pushes for room to save.

| a node's step | before | now |
| --- | --- | --- |
| Packets a subcycle, with neighbour waits | 12 to 14, with saves | 5.0, one for each neighbour |
| Holes punched | about 600 | 1.3, for the pages of sums |

## 400 ranks on 100 machines

Neighbour waits, 8 fields, single runs within a quarter of an hour. The twin took 1.04 s a step before them and 1.27 after.

| | a step, s | patience ran out, a node and step |
| --- | --- | --- |
| As above | 2.90 | 5 to 25 times |
| Lateness no longer feeds itself (4526d56) | 2.39 | 2 |
| No polling where a round trip is over 1 ms | 2.09 | |
| And a lease of 6 s, which has a quarter of the heartbeats | 2.24 | |

A reader that lost patience asked for the page by its word. The owner could see the word just before the beat, and sent a copy with no life. The reader kept it, the owner waited 62 ms
for it to be given up, and its own neighbours lost patience meanwhile. On one machine that died down. Among 400 it never did.
*A wrong guess:* heartbeats, which were nearly half of the packets.

Of the 2.09 s, the subcycles take 1.44 for the twin's 1.09, at the pace of the two or three slowest machines. The sums take 0.46 for the twin's 0.12, as about sixty handoffs in a row. The first two steps take 13 and 5 s, while pages get their
marks and the exchange is learnt.

## The sums

A rank adds to a boundary page and goes straight to a barrier, at which it gives up its whole halo. It unmapped for half a millisecond, and its node dropped copies for as long, before the
page went on. The rank now tells its node first, and the node drops 96 copies a turn.
The sums took 8 to 12 ms a step before that, and about 5 after.

*What failed:* the kernel often lets a woken rank interrupt its node, which then waits out the rank's time slice. Ranks with `SCHED_BATCH`, short slices or a lower priority
gained up to 10 ms a step while the sums were slow, and nothing afterwards. None was kept.

## Where it stands

On an otherwise idle machine, with 10 fields: ms a step in each of three turns of 60 steps. fdsm's are medians after the fifth step, and the twin's are means. All gave one digest.

| | ms a step | of the rate of the twin over TCP |
| --- | --- | --- |
| The twin over TCP | 40.8, 42.7, 41.1 | |
| The twin over shared memory | 29.0, 29.9, 29.1 | 1.41 |
| Barriers | 65.0, 63.5, 64.5 | 0.64 |
| Neighbour waits | 64.0, 69.0, 67.0 | 0.61 |
| Barriers, over TCP | 100, 100, 82.5 | 0.41 |
| Neighbour waits, over TCP | 87.5, 91.0, 89.0 | 0.46 |
| Five nodes for the 16 ranks, 20 steps: barriers | 105, 115, 111 | 0.37 |
| The same, with neighbour waits | 92.5, 98.0, 96.5 | 0.43 |

That is 24 ms above the roofline. A subcycle takes about 230 µs. The slowest rank needs 80 to 90 of them to compute, unmap and change places with its node, the node works for about 50, and the last arrival is 55
from the release. The rest is that a different rank is slowest each time. A page costs the engine about 2 µs to send and 3 to receive, and the allocator is the largest part of that in a profile. The first store to each
opened page also takes a minor fault in the kernel. Over TCP each send takes 10 to 15 µs more. Ranks that share a node wait for its one thread.

## A node and its rank on one core

Timelines showed three ways in which they held each other up (b824bc5, 40cf6c2).

- A rank that saw its answer in the middle of a turn took the core for 4 ms, with its halo unsent. Meetings are now answered after the turn's messages, and not before the beat's pages have left.
- Each early neighbour woke the slowest rank's node, which interrupted that rank. After four stints of under 250 µs, a bound node only yields. It sleeps 19 times a step and not 87.
  The heat example at order 1,000 took 0.41 and 0.45 s against 0.51 twice; on a busier machine 0.56, 0.59 and 0.59 against 1.40, 0.83 and 0.59. MPI over TCP takes 0.30, so **1.2 times that is missed**.
  The ocean's step changed by less than its noise.
- *What failed:* ranks with `SCHED_BATCH` or a nice value of 10 gained nothing again. `SCHED_IDLE` gave 61 ms against 71 once and 75 against 65 once, and would starve a rank beside any other process.

The zeros at a page's end no longer travel (685309a), so an ice strip's packet has 1.6 KB and not 4.5.

| a node's subcycle | fdsm | the twin |
| --- | --- | --- |
| Packets sent, with neighbour waits; with barriers | 5.4; 6.7 | 5.1 |
| Replies | None: a subscription shares its packet with a copy | None |
| Wake-ups of the node | 0.15 | None |
| Page-table calls | 1 to unmap, 1 to protect, 1 to open, about 5 to map | None |

So standing subscriptions would save no packet, and were not built. Over rings the median subcycle takes 172 µs: 55 in the slowest rank, 32 to unmap and change places, 35 in its node and 40 in the barrier.
Over TCP it takes 385, since a send costs 13 µs and the barrier's four hops 160. The twin has no barrier. Of the rest of a step, the sums take 5 ms and the ocean's halos about 7.
