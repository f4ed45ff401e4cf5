# Keepers that were only busy were called missing

**Found by** the developers, at two starts of 1,000 nodes.

**How it showed.** For 7 s the launcher said that pages lacked keepers, and named healthy nodes.

**Cause.** A survey had one word for every node that had not answered in a third of a lease, and ended before their deputies were asked.

**Fix.** A node is `busy` if it says during the survey that it is overloaded, or if its deputy vouches for it. A survey waits for that word about a node that has only just fallen silent.
A busy keeper still counts for nothing towards serving or healthy. Without UDP, one that sends nothing cannot be told from one that has stopped.

**Test.** `Finding.ASurveyTellsKeepersThatAreOnlyBusy*`, and the planted bug `busy-keeper-is-missing`.

**Cost.** The first survey after a death takes half a lease, and not a third.
