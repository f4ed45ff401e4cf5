# What an explicit call costs

Status: current.

**The problem.** A call's work is a few microseconds. Its cost is the threads that it wakes and the packets that it sends.

Measured on 16 cores of an AMD EPYC guest that ran nothing else. Its host had other tenants, and the same run varied up to threefold with
their load, so only figures from one sitting are compared. They are single runs of one second unless a range is given. docs/performance.md has
the figures beside the peers.

## The profile

A `fetch_add` among 150 nodes takes seven system calls and three wake-ups, and cost 295 µs of processor time. The profile is flat: after the changes below the kernel has 61%
(sending wake-ups to other cores 14%, switching tasks 13%), fdsm 21% and the C library 7%, and no other function passes 4%. Trivial functions such as
`__errno_location` take up to 1% each. That points to cold caches, TLBs and branch predictors in a process that has just woken, so the trials below went after those.
Two runs each, before the faster TLS records (transport.md):

| tried | µs a `fetch_add` | Zipf calls a second | barrier of 400, ms | verdict |
| --- | --- | --- | --- | --- |
| As it was | 298; 291 | 56,800; 49,100 | 6.0; 5.6 | |
| No cipher, to bound what a faster one can give | 201; 200 | 83,700; 85,700 | 4.4; 4.3 | Led to the faster records |
| `SCHED_BATCH` for nodes and ranks | 219; 226 | 72,600; 61,600 | 5.0; 5.0 | **Adopted** where nodes outnumber cores |
| No address randomisation, so that processes share predictions | 239; 238 | 58,000; 58,600 | 4.7; 4.9 | Not for a network daemon |
| One static file, with link-time optimisation | 222; 208 | 60,900; 58,700 | 5.0; 4.4 | It would freeze OpenSSL's fixes. Link-time optimisation alone later gave 3% or less |
| Huge pages for the heap | 297; 270 | 62,000; 51,100 | 5.4; 5.7 | No gain |
| Each node and its rank bound to one core | 198; 184 | 79,100; 79,700 | 7.0; 5.7 | Contended stores fall fivefold, and a write to 350 holders takes three times as long |
| All of these | 107; 107 | 112,600; 121,200 | 3.8; 2.9 | The limit of this approach |

`SCHED_BATCH` stops a waking process from interrupting the one that woke it. It needs both sides: 56,500 additions a second became 64,200 with the nodes alone, 57,600 with
the ranks alone and 74,600 with both. The ocean as 32 ranks on 16 cores took 5.0 and 5.1 s with it, and 5.2 and 5.4 s without. Threads that keep leases alive are exempt.

Yielding once after an answer, so that the caller's next request needs no doorbell, gained nothing. These figures are all over TCP; [rings.md](rings.md) came later.

## Polling

| a node and a caller poll for | saved write in memory, p50 | on disk | read fault |
| --- | --- | --- | --- |
| 100 µs | 170 µs | 696 µs | 103 µs |
| 100 µs, the node yielding | 133 µs | 696 µs | 110 µs |
| **500 µs, yielding** | **67 µs** | 496 µs | 95 µs |
| 500 µs, not yielding | 77 µs | 1,008 µs | 128 µs |
| 2 ms, yielding, also on crowded cores | 58 µs | 582 µs | 133 µs |

A thread polls only if its pauses are usually short. With 100 µs a save whose threads all slept was too slow ever to qualify, so they kept sleeping.
The kernel also wakes threads on the waker's core, so a poller must yield. Node, caller and disk thread now share one policy (src/system/spin.h), which gave 51,
582 and 91 µs in another sitting. The price is about six busy cores while one client writes flat out; polling stops when under a quarter of the cores are idle.

## Saved writes

At c1a3ea5, beside the peers. Medians of three runs.

- **One client: met**, at 5.3 times Valkey's speed in memory and 2.6 times on disk. On disk both sides mostly wait for the device, so the ratio moves with it.
- **Saturated, memory: missed**, at 1.7 times pipelined Valkey with I/O threads, and 3.2 times the best without pipelining. The cores are full, at 58 µs a write: each is
  encrypted, sent and decrypted for two or three keepers, and wakes a thread of its own. Valkey sends in the clear, and its client has four threads. Twice its rate leaves 50 µs.
  `SCHED_BATCH` gave 298,000, 293,000 and 258,000 against 264,000, 296,000 and 244,000, which is within the noise. Eight nodes for sixteen left seven cores idle.
- **Saturated, disk: missed**, at 1.5 times. The cores are half idle: sixteen logs share one disk, at 930 MB/s of random pages. storage.md has the ways of writing that were tried.

## Zipf calls

With 64 nodes and 30% writes, a copy is read again before it is invalidated about one time in thirty, by estimate. Yet each cost an invalidation, and each lone write a handoff.
A node now counts the copies that it wasted and those that it reused. When waste leads, its calls go *in passing*: a read gets bytes but no copy, even during a
save, and a write sends the page to its steward, where strangers ask first. A call that finds the version which it saw last time gets a copy or the page
after all. To see reuse at all, a copy reaches programs' memory only at its second explicit read.

| 4cd3c86, three runs of 2 s | calls a second | messages a call |
| --- | --- | --- |
| Copies and handoffs (`pass_by=false`) | 41,731 (40,466 to 43,549) | 7.0 |
| **In passing** | **56,335 (54,609 to 58,197)** | 4.7 |

With the changes above it is 84,800 (84,700 to 89,000) at c1a3ea5. The target of 160,000 is **missed**. It leaves 100 µs a call on 16 cores. A call needs at least 3.2 messages
(two for a read, six for a write) and takes 4.3. A message costs about 42 µs, since 256 callers on 4,000 links seldom share a packet. The limit is thus near 120,000.
Central-DSM's 40,000 (the founders' figure) keeps one copy and saves nothing.

## Programs unlike the ocean

16 ranks, disk, runs of 1.5 s, three each at 681220a and c1a3ea5 in turn:

| | before | after | what bounds it |
| --- | --- | --- | --- |
| `transpose`, MB/s | 194 (193 to 211) | 291 (279 to 307) | All ranks sweep in step, and so ask few owners at a time |
| `pointer-chase`, links a second | 19,700 (19,200 to 20,900) | 25,800 (25,000 to 26,300) | One fault after another, of 170 µs. So short a run includes the set-up; one of 3 s on another machine made 63,000 |
| `lock-updates`, a second | 3,110 (3,000 to 3,290) | 4,460 (4,280 to 4,990) | Three synced saves in series. A machine with a faster disk made 15,000 |

The disk was the wrong guess for the transpose: it ran no faster in memory. Reading 256 pages ahead covered exactly one owner's rows. With 1,024 a steady
transposition takes 237 ms for 365; 2,048 and 4,096 added nothing.
