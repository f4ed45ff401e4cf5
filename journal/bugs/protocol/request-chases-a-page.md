# A load followed a moving page, and was passed over

Status: fixed.

**Found by** CI's shakes: `Turns/*.NobodyIsLeftOut*` failed under 9999, 101010 and 5007, and `Turns/*.APlannedPage*` under 5006. A load waited for 44 turns of 16 writers.

**Cause.** Between machines a page moves as fast as the request that follows it, and the steward began one line after another, so the page never rested. Presses were paced by a round trip within one machine.

**Fix.** A load waits at the end of the line, and any request that has chased the page for eight hops returns to the steward. [The design](../../chasing-a-page.md) has the rules and the options that lost.

**Tests.** `protocol.shaken.turns.*` are those four shakes. `LongLine.*` and `Turns.LoadsAndStoresCatch*` stage the chase, and `Turns.NorWhenOneMachine*` has the uneven shape that used to fail two shakes of three.
`spec/turns.pml` has the new rules.

**Cost.** No message changes. The stories' limits on requests between machines are now lower. It was not timed on real machines.
