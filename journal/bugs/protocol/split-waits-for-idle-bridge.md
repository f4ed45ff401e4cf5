# Hosts that had lost their bridge were waited for through five leases

- **Found by:** The simulator, in seeds 920000328989, 920000417774, 920000535500 and 920000560228 at 0ceac85: "three healthy keepers did not serve".
- **How it showed:** After a partition in which some hosts had used a relay, keepers would neither evict a silent reader nor finish a recall. By default that takes over 64 hosts.
- **Cause:** [The patience behind a bridge](large-split-fences-writers.md#with-patience-behind-a-bridge) is for a bridge that is short of time. It was given without any sign of that.
- **Fix:** It lasts only until a lease after the keeper last saw overload: its own, or that of a node which asks for grace or whose deputy vouches for it.
- **Considered:** Asking that of the bridge alone. A keeper knows only the first hop of a way, so it may not know the bridge.
- **Test:** `Cuts.HostsThatHaveLostTheirBridgeCostOneFailure`, and the planted bug `idle-bridge-shields-the-silent`. Two older scenarios got a starved keeper, so that they still catch their planted bugs.
- **Cost:** A bridge that is slow and shows no overload no longer shields those behind it. The real split of 132 hosts was not measured again.
