# The transport and the wire format

Status: current, but for TLS records: see [tls-records.md](tls-records.md).

**The problem.** Up to 1,000 nodes talk all to all, with authentication always on. Most batches are small and someone waits for each, so
system calls and packets cost more than bytes. A healed partition must be noticed well inside the 2 s bound, and no peer may hold up the
one thread that also renews leases.

Figures marked *(notes)* are from the founders' measurements. The others were measured on a 32-core virtual machine that other work kept at a
load of 20 to 60, so they are upper bounds. Options without a figure were weighed and not built.

## Encoding

| option | verdict |
| --- | --- |
| FlatBuffers, the founders' first choice | Needs a schema and two conversions for each of 37 messages, all kept in step by hand. The core wants owned values, so reading in place gains nothing |
| Reflection over the core's aggregates (Boost.PFR) | **Chosen.** One encoder and one decoder. The simulator and the wire use the same types, and a hash of their shape keeps mismatched builds apart |
| Variable-length numbers | Would shrink a header, but times and incarnations fill their 8 bytes, and beside a page the gain is a few percent |

Thread time to encode and decode one batch, and to encrypt and decrypt it; the best of 30 runs:

| batch | bytes | codec, first version | codec, copies inlined | TLS |
| --- | --- | --- | --- | --- |
| One request | 201 | 0.50 µs | 0.35 µs | 2.4 µs |
| One page | 4,269 | 0.66 µs | 0.50 µs | 5.8 µs |
| 16 pages | 66,459 | 5.5 µs | 6.4 µs (noise) | 46 to 57 µs |

A page passes through six copies in user space. Removing some looked worthwhile until this table: the cipher costs ten times the codec.

## Security

TLS 1.3 with a pre-shared key and X25519: a handshake takes 0.3 ms, against 4.1 ms with the system's default group *(notes)*. TLS works from
buffer to buffer and the node makes the system calls, so a batch is one `send` however many records it has, and no read only finds the socket empty.
A trace of a node shows one `recv` and one `send` for each exchange, and no failed call. The table above is for OpenSSL's own records, which
were later replaced: see [tls-records.md](tls-records.md).

Putting the version and cluster id only in the key's identity would leave the dialler with a bare TLS alert. A greeting in the clear, which is
also that identity, lets both ends log the cause. It carries the lease too, since nodes that disagree on it could serve a stale read.

## Connections

- Buffers belong to the thread, not the connection. With 150 nodes all to all, a node took 15 to 17 MB, against 12 MB with few peers. An idle node of a
  100-node cluster with a 64 GB block takes 14 MB, of which 3.4 MB are its own and the rest shared code. 400 nodes were serving 2.9 s after `cluster up`.
- When both ends dial at once, both keep the lower node's connection and go on reading the other for 2 s. Closing the loser at once would drop batches at every start.
- TCP's retries back off for minutes, so `TCP_USER_TIMEOUT` ends a connection after a lease. A timer of our own would also fire for a peer that is only slow.
  With all TCP dropped for 1, 4 and 15 s, five nodes were healthy 0.6, 0.3 and 1.0 s after healing. Dials that time out have since stopped backing off as well.
- A full queue drops batches, and the core hears of it only when there is room again. Told at once, it would resend into the same queue.

## The loop

One thread. io_uring adds 2 to 24% *(notes)* and is often disabled on clusters, so the loop is `epoll_pwait2`. Two nodes that only echo a small batch,
sleeping in between, made a round trip in 41 µs; 77% of their time was in the kernel, 10% in OpenSSL and 7% in fdsm.

Polling cuts a TCP round trip from 53 to 9 µs *(notes)*, but on a crowded machine it takes cores from ranks. A node polls for 100 µs, only if most
recent pauses were short and a quarter of the cores are idle. The machine was never idle enough to measure that gain here.

Under saturated writes the allocator took 10 to 12% of a node's time. With mimalloc it took 8% and with jemalloc 7 to 9%, both with a fifth or more
extra memory and no gain in throughput above the noise. The C library's stays.

## Wrong guesses

- Demanding a certificate on the accepting side, as a second lock, made OpenSSL refuse the right key. Only the dialler does now, and both check that the key was used.
- The decoder first refused unknown node numbers. A host whose list was a second behind would then have dropped heartbeats that shared a batch with news of an added host.
