# 400 and 1,000 nodes with plans, groups and gateways

## The questions

One machine cannot run the reference ocean's 400 ranks at any useful speed, and its packets are nearly free. [25 machines](hundred-nodes.md) left these open:

1. Does a job of 400 nodes start, now that a first store waits for its shard to move to a group of keepers?
2. Do the ranks' sockets gain or lose with waits that follow the round trip? Where do the packets go that the twin does not send?
3. What do the ocean and tidewater make at full size, beside the twins and 0.2.0, and through a power loss, a pause and a partition?
4. Do 1,000 nodes run for ten minutes with no restart that no fault called for?

The first two come first, on 100 machines, so that what they show can still be mended. The others are for the final design, and the last needs 250 machines.
