# Shared memory between the nodes of one machine

Status: current.

**The problem.** On one machine, loopback TCP and its encryption took a quarter to a half of the processor time. [calls.md](calls.md) had put the limit
for Zipf calls near 120,000 a second with a packet for each message, and had left shared memory aside because loopback stood in for the network. But a
laptop, and a large machine with several nodes, are real uses.

## The design

Each direction of a pair has one ring, with one writer and one reader, so neither can block the other by stopping or dying. A node has one bell
for all its rings, and a sender makes a system call only if the node is asleep. The connection is still a stream: the TLS handshake runs on a Unix socket and proves
the key, and the socket's end tells of a death. Nothing in the protocol knows. docs/wire-format.md has the details.

Only nodes with the same address take it, so fault tests with an address for each node still cut real TCP.

## What it gave

Medians of three runs in turn, on 16 cores of an AMD EPYC guest. docs/performance.md has the ranges.

| | the release, 870cbbc | f433b7d over TCP | f433b7d |
| --- | --- | --- | --- |
| Zipf calls a second | 104,546 | 74,851 | 223,780 |
| Read fault, µs | 73 | 85 | 54 |
| Plain-store handoffs a second | 1,653 | 1,332 | 2,045 |
| Write to a page that 350 hold, ms | 3.8 | 5.2 | 2.3 |
| Barrier of 400, ms | 4.2 | 6.2 | 3.2 |
| Tidewater, faults a CPU-second | 16,291 | 13,612 | 19,875 |
| Tidewater, MB a node beyond its pages | 49 | | 58 |

Two prices show. **TCP is slower than in the release.** The return to OpenSSL's own records explains 5 to 10% ([tls-records.md](tls-records.md)); the rest was not
traced. And **a busy node among 64 now misses the memory target of 50 MB**: a ring is smaller than a socket's buffer, so more waits in the sender's backlog.

The ocean gains least, because it waits for the disk ([one-disk.md](one-disk.md)). Without checkpoints a step took 206 ms, against 240 over TCP and 235 in the release.

## Tried on top, and left

Three runs each, in turn.

| design | gain | cost |
| --- | --- | --- |
| Batches wait unencoded behind a full ring, since the saver holds their pages anyway (aa4c7f6) | Tidewater's 57 MB became 49 (48.6 to 50.9) | 21,577 faults a CPU-second against 22,636, and a second way to send. It would also have to be fitted to compression |
| Where nodes outnumber cores, a busy node yields up to 16 times before it sleeps, so that senders need not wake it (fe5014b; removed in 4bd3b54) | Zipf 226,612 against 184,225; `fetch_add` in memory 107,757 against 93,835 | `fetch_add` on disk, the default, 44,556 against 48,430. The longest wait in memory was 8 to 13 medians, not 4 or 5. One run beside other work fell to a fifth |
| The same for callers and the store's thread | Barrier of 400 in 2.1 ms, in two runs of three | Zipf 172,269 against 194,893; the ocean as 32 ranks was 2% slower |
| Free lists for pages; mimalloc; tcmalloc | Tidewater 21,730; 22,396; 22,346 against 21,577, all within the noise | 4, 17 and 14 MB more |

The allocator has 12% of tidewater's profile, yet replacing it hardly helps. Presumably it is only the first to touch cold memory.
