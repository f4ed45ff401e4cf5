# A dead gateway cost a search after its lease had been waited out

- **Found by:** The simulator, in seeds 920000233336 and 920000529811 at 0ceac85: "healthy node waited 1.728 s", and 1.668 s.
- **How it showed:** A node died, and its shard was reset after a lease. The first invalidation after that went to the dead node, as the gateway of its machine. The sender missed the echo 0.4 s later.
- **Cause:** The near gateway passed batches to its counterpart without a look at it, even while it was searching for that node itself. And nobody watched a gateway on another machine, so each pair of nodes found its death separately.
- **Fix:** One rule for both hops, `Routes::take_as_gateway`: a gateway is used only if it has been heard lately. It gets heartbeats for eight leases after its last use, which outlasts the lull of a failure.
- **Test:** `Gateway.OneThatDiedInALull*` and `Gateway.NorDoesOne*`, with the planted bugs `dead-far-gateway-used` and `unheard-gateway-used`. With the first, an exchange takes 458 ms.
  `silent-gateway-is-kept` needed a new scenario, since a stopped gateway no longer shows it.
- **Cost:** Heartbeats between gateways. After eight idle leases, the first batches go round the gateways, which can take a dial.
