# Ranks' sockets and gateways on 25 machines

## The question

Three new defaults change what crosses a real network: [direct strips](../direct-strips.md), [ranks' sockets](../rank-sockets.md) and [gateways](../gateways.md).
One machine cannot say whether they help there. Its round trip is a hundredth of theirs and its packets are nearly free, and with other work on the ranks' cores the sockets once made the ocean three times slower.
So: does each gain or lose between machines, and does the ocean keep its digest when a machine really loses its unsynced writes, which storage format 6 and early saves have never met?

100 nodes on 25 machines is the smallest round size well above the 64 at which readers rest.
