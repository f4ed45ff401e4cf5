# A node that turned a program away could lose its spare descriptor

- **Found by:** CI, in which `client_node_limits` hung once.
- **How it showed:** An attach to a node with no descriptor left waited for ever, and the node logged `cannot accept a program` ten times a second. On four busy cores, 28 of 560 runs of that case hung.
- **Cause:** To turn a caller away, the node closed the connection and then opened a new spare. The caller heard of it in between, and whatever it then did to the node's descriptors took that number for good.
- **Fix:** One `dup3` hangs up and makes the number the spare again.
- **Test:** `client_node_limits`, which now has 200 callers turned away, and not three. It hung in 1 of 10 runs without the fix, and in none of 200 with it.
- **Cost:** None.
