# TLS makes the handshake, and no records

Status: current. The last section has today's design.

**The problem.** In a profile of tidewater at 64 nodes, OpenSSL took 13.5% of all processor time, and under half of that was the cipher. The rest was its
work for each record: parameters looked up by name, buffers allocated and freed, two copies. A node that shares its core runs all that from cold
caches. With the cipher stubbed out, 150 writers on one word cost a third less.

Each row ran side by side with the first, three times, on 16 busy cores.

| option | faults a CPU-second, to the first row | verdict |
| --- | --- | --- |
| `SSL_read` and `SSL_write` (OpenSSL 3.0) | 1 | |
| Our framing, with OpenSSL's AES-GCM | 0.99, 1.10, 1.08 | Kept for other processors, and builds without the next |
| **Our framing, with Intel's Multi-Buffer Crypto library** | **1.10, 1.20, 1.20** | **Chosen.** It has VAES, which OpenSSL 3.0 lacks, and almost no cost for each call. TLS now takes 4% |
| Kernel TLS | Not run | The test machines' kernel lacks it, and clusters' often do |
| Authentication without encryption | Not built | It weakens a default, and the cipher is now under 4% |

[transport.md](transport.md) had set this aside as home-made cryptography, worth 2 µs a batch. That figure came from a loop with warm caches, and was too
low by several times. The objection is met by inventing nothing: OpenSSL makes the handshake and derives the keys, a library runs the cipher, and the 150 lines
between are the records of RFC 8446, as kernel TLS takes them over. The tests put OpenSSL's own records at the other end, in both roles, through key updates,
padding and every way of cutting the bytes. They also change, repeat, skip and reflect records.

The library's usual start, `init_mb_mgr_auto`, paged in 3 MB of other ciphers and took an idle node over 25 MB. So the node picks the functions itself.

## Taken back

The framing of 0a9c7e0 is gone again, and OpenSSL makes the records. Its gain was measured on one machine, and there the nodes now use
shared memory and encrypt nothing. What was left was 380 lines of our own in the one place where a slip goes unseen, and a library that exists only for x86-64.

Between machines that has a price: 13% of a node's processor time under tidewater, where it was 4% ([real-machines.md](runs/real-machines.md)). A newer OpenSSL, which has VAES, or the
kernel's TLS would be the way to get it back. On one machine with the rings off, in three pairs of runs on 16 cores:

| | our own records | OpenSSL's |
| --- | --- | --- |
| Tidewater, 64 nodes, faults a CPU-second | 17,392 (15,426 to 17,599) | 15,734 (13,765 to 15,755) |
| Zipf calls a second | 94,119 (87,588 to 105,021) | 89,530 (67,220 to 92,535) |

## Out again, with the ranks' cipher

[Ranks' lanes](rank-sockets.md) need a framing outside TLS anyway. Nodes now use the same one, with secrets that the handshake exports, and OpenSSL's AES-GCM. That adds about 30 lines,
and a connection keeps no TLS session. The tests hold it against OpenSSL's own handshake and a second sealer that follows the documented format.

Tidewater on 32 nodes, four an address, took 48.9 and 46.5 µs of processor time a fault before, and 42.1 and 41.3 after, in turns on a busy machine.
