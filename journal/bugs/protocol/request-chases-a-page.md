# A load followed a moving page, and was passed over

Status: fixed, but for `load-trails-uneven-writers`.

**Found by** CI's shakes: `Turns/*.NobodyIsLeftOut*` failed under 9999, 101010 and 5007, and `Turns/*.APlannedPage*` under 5006. A load waited for 44 turns of 16 writers.

**Cause.** Between machines a page moves as fast as the request that follows it, and the steward began one line after another, so the page never rested. Presses were paced by a round trip within one machine.

**Fix.** A load waits at the end of the line, and any request that has chased the page for eight hops returns to the steward. [The design](../../chasing-a-page.md) has the rules and the options that lost.

**Tests.** `protocol.shaken.turns.*` are those four shakes. `LongLine.*` and `Turns.LoadsAndStoresCatch*` stage the chase.
`spec/turns.pml` has the new rules.

**Cost.** No message changes. The stories' limits on requests between machines are now lower. It was not timed on real machines.

**Still open.** On machines of 1, 1, 1, 1 and 4 nodes, whose writers pause for 1 ms, a load waited for over two turns a rank in 4 of 12 shakes. It used to in two of three.
Some of those turns are taken on one machine while the request is on the wire. Counted in trips, the median of 2,400 loads took 9, and four took 18 to 27. Those were not traced. `Turns.NorWhenOneMachine*` searches for one.
