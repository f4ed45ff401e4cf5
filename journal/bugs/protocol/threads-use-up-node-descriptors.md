# Short-lived threads used up a node's descriptors

- **Found by:** An independent tester of limits.
- **How it showed:** Under `ulimit -n 1024`, under 30 idle programs that had each run 128 threads left their node no descriptor. The next attach hung.
- **Cause:** The node kept two files of /proc open for each of a process's last 128 threads, and nothing tells it of a thread's end. Callers that it could not accept stayed in the queue.
- **Fix:** `paging/thread_files` has all such files of a node, and at most a sixteenth of its limit. The listener keeps a spare descriptor, with which it turns a caller away and logs why.
- **Test:** `client_node_limits`.
- **Cost:** Where more threads than that fault in turns, a fault opens a file again.
