# A signed wait ignored its timeout, and hung a checkpoint

**Found by** an independent tester of the clients. Both came with [the first signed wait](wait-passes-negative-word.md).

**How it showed.** A wait on a negative word outlasted its timeout while the page's keepers were paused. Inside a lock's section, it kept a checkpoint waiting for good, where any other wait has that refused.

**Cause.** Nodes compared without a sign, so the library polled a negative word by loads. Those have no timeout, and the node saw no wait.

**Fix.** A wait carries its sign to the node, and the polling is gone. Gates between nodes stay unsigned, since they only steer when a copy is sent.

**Test.** `bindings.failures` and `bindings.signed_waits`.

**Cost.** Exchanges that count through negative numbers are foreseen badly.
