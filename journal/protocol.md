# Where the protocol departs from the first design

Status: current, but for keeper sets: see [keeper-groups.md](keeper-groups.md).

These were argued before any code ran, and then checked by the simulator ([simulator.md](simulator.md)). None was
built both ways, so none has a pair of numbers.

## Two kinds of message

**Problem.** A grant must arrive once, but a buffer for a dead peer cannot grow for ever.

| option | verdict |
| --- | --- |
| Everything lossy, with timers | Each lost grant costs a reset, and a long queue looks like a loss |
| Everything reliable, abandoned after a silence | After a partition every node sees gaps, and healthy shards reset |
| Page messages reliable; the rest lossy and asked for again | Chosen. What is owed to a dead peer is finite, because it asks for nothing more |

A shipped operation is therefore never repeated within a generation. It needs no high-water marks, only a receipt for
the retry after a reset, and a purged result cannot become `FDSM_UNKNOWN`.

*Wrong guess:* that a dead sender's receipt can go at once. Its retry may be waiting in the owner's queue, and one seed
in a million applied it twice. The receipt now stays until the next generation.

*Wrong guess:* that two tenants with leases can always find a relay. The simulator cut more links than that, and now
such a pair resets the shard. Dropping overtaken batches to keep lossy messages in order cost half a second each time,
and went too.

## Invalidations wait for their copy

The first design drops a copy that an invalidation has overtaken. Among busy writers a reader could then lose every
race. Here a copy set entry names the request that it answered, and an invalidation of the request that is still
outstanding waits for that copy to be used once. No version floors are needed.

## Mending after opening

**Problem.** When a keeper dies, three fifths of its shards' versions have two copies. Copying them before opening takes
seconds at 140 MB/s, and the bound is 2 s.

Only a version that may never have reached three keepers must be copied before anyone reads it. Each batch says which
of the sender's saves have succeeded, so keepers know which those are: a dead writer's last few. The record lists every
version, so a keeper without the bytes still votes correctly. The same mark delays deleting an older version until its
successor is on three keepers. Without that, a reset that missed the newer one could choose a version with one copy.

At first a keeper that came back empty voted as soon as it had the record; [catching-up.md](catching-up.md) says why it no
longer does. *Wrong guess:* that retiring a working keeper could mend afterwards too. It stranded last
copies in the simulator, and now copies first.

## Sessions

A lease for each tenant and shard would be 1.6 million timers at 400 hosts. A keeper instead has one session with each
tenant, which any batch renews, and registrations name it. It closes a session only when it must say "gone for good",
so a short pause in an idle cluster costs nothing.

## Locks at the steward

A lock table that moves with its page needs a ticket for each waiter, and 170 fit in a page. Only holders are stored.
Waiters stand in the steward's memory, and after a reset ask again with the time that they have waited. This is a fixed
manager for each lock, spread over all shards; a handoff is one save.

A holder whose lease the reset has just waited out need not be waited for again, which halves the delay after its death.
*Wrong guess:* that a lapse in the last generation is proof enough. After two resets within a lease the holder can still
be running on the lease before; a review found that before any test did.

## Keeper sets

Sets are neighbours on a ring that alternates machines, so a node shares shards with about eight others. Three
simultaneous crashes meet in a set with probability 6N / C(N, 3): 0.02% at 400 hosts, against 1.5% for random sets
(given). Every save goes to the steward, which so learns of each owner for free. The other two were fixed at first, to keep a
rank's saves to three packets; that loaded too few nodes, and they now vary by run of pages ([scale.md](scale.md)). A replacement is
picked by rendezvous hash, and seats do not move back when a host returns.
