# Puts waited for each other, and held up openings

**Found by** an independent review of [the earlier fix](tiles-move-under-others.md).

**How it showed.** A put that waited for an unreachable page, or had timed out there, stopped healthy puts and every opening that changed a cut.
A put inside a lock section waited for one that a checkpoint held back, and the checkpoint for the section. An opening waited past its timeout.

**Cause.** Each put took one of 32 exclusive locks, and its unlock waited for every earlier write of the process.

**Fix.** Puts take no lock. An opening names its array in a control page and raises a count in the era, which also counts restores and loads. A put's writes
carry the counts that it read, and are applied only on its own node, which refuses them once its era is later. The put then waits for the opening, and writes the
cells that are left. Before an opening reads a cell, it waits until every tenant of the array's shards has heard, or lost its lease.
The opening's own lock is let go without waiting for other writes, and the waits for it obey the call's timeout.

A run of puts beside openings, pauses and checkpoints then lost a confirmed put about once in ten seconds: an owner serves its own node's reads, and reads in passing, while it saves a write,
so a rank moved the old bytes. Such reads now wait for a write whose arrangement has ended.

Shared locks were considered. A paused put would still have held up openings, and a restore cannot wait for outsiders.

**Test.** tests/arrays/test_puts.py, `Arrangement.*`, and `test_an_opening_waits_for_a_viewer_only_until_its_timeout`.

**Cost.** Eight more bytes in each batch. A put saves two round trips. An opening that changes a cut has two more saved writes. Outside a job that has restored,
a rearrangement also asks every node, and waits a lease if one is away.
