# Reminders piled up at a slow or silent node

- **Found by:** A review of the code.
- **How it showed:** In a story, a node that its job waited for was sent `Arrive` and `Vacate` six times a lease, for as long as it was away. By the code it got `Leave` thirty times a lease for each shard.
- **Cause:** Each went by its sender's clock.
- **Fix:** `Arrive`, `Vacate`, `Leave`, `Register` and `Evict` pass through [`Reminders`](../../repeats.md), and mending through `Repeat`.
- **Test:** `Reminding.*` counts the first two, with the planted bug `reminded-by-the-clock`. The others have no count of their own.
- **Cost:** None among prompt nodes. A reminder that is lost on its way to an overloaded node is repeated after that node's next heartbeat, or within two thirds of a lease.
