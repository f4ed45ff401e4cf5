# A wiped host never rejoined a job whose hosts had changed

- **Found by:** An independent tester of the launcher, under a real Slurm.
- **How it showed:** After several allocations with one new host each, a wiped host kept saying that too few hosts ran a cluster, although all the others did.
- **Cause:** A blank host numbers the nodes by its host list. If some numbers still fitted, but under half, it waited. It read the others' invitation only after that wait.
- **Fix:** It looks for the invitation all through the wait.
- **Test:** `launch.elsewhere`.
- **Cost:** None.
