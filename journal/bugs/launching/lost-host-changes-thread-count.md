# After a lost host, ranks had fewer threads and gave other bits

- **Found by:** A tester with a user's real work.
- **How it showed:** An OpenMP model with a sum lost a host. Its rank joined a neighbour, both got half of that host's cores, and the job ended with 0 and other bits.
- **Cause:** Each attempt divided the cores anew, and runtimes start a thread for each core that they see.
- **Fix:** [A rank keeps its count of cores](../../a-rank-keeps-its-cores.md).
- **Test:** `launch.cores`, `launch.same_job`, and `Binding.RanksThatKeepTheirCountsSpreadOverTheCoresAndStayOnTheirSockets`.
- **Cost:** A read of one control page for each host and attempt, and a write in the first. Larger hosts give no more threads until `--resume`. On a host with more ranks than cores, a rank that had one core is now bound to one that it shares, where it used to float over a socket.
