# Two tests could take the same loopback addresses

- **Found by:** Two whole test runs on one machine.
- **How it showed:** `launch.hosts` failed once, because a foreign cluster answered at its address.
- **Cause:** Tests of several hosts use the default ports, on one of 64,516 subnets that each drew at random or from its process id. Nothing kept two apart, in one run or in two.
- **Fix:** `own_subnet()` claims the subnet by binding an abstract socket of that name, and draws again if it is taken.
- **Test:** `support.subnets`.
- **Cost:** None.
