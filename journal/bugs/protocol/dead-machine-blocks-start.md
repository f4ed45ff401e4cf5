# One dead machine with three nodes kept every shard closed after a restart

**Found by** an independent tester of the core.

**How it showed.** Eight hosts had three slots each. One died and was replaced. After a clean stop and start of the other seven, 0 of 256 shards served.

**Cause.** A start waited while any three nodes were silent, since they might hold three seats.

**Fix.** Moves give a machine only so many seats, and a start counts no more than those for it. The bound comes from the founders that still work, so it never falls. At first it counted only machines, and a tester showed that with 4, 4, 1 and 1 slots a dead host was then never replaced. There one machine may need three seats, so a start still waits for it (`large-machine-blocks-start`).
So it does with 4, 1, 1, 1, 1 and 1. A bound of two was built for that, and taken out: a tester showed that a third small machine was then never replaced. See [the waits](../../waits-with-a-healthy-majority.md) for what is left.

**Test.** `Finding.DeadMachinesOfThreeNodes*`, `Finding.TwoMachinesOfSeven*`, `Finding.TheOnlyLargeMachine*`.

**Cost.** A cluster founded on seven machines or more is not whole on fewer than five, nor one founded on four to six on fewer than three, until enough of the dead are forgotten or hosts are added.
