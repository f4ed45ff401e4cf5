# The ocean and the launchers through faults

All ran on one machine of 32 cores that other work shared, at a load of 60 to 450.

| run | commit | result |
| --- | --- | --- |
| `fdsm-faults run ocean --nodes 17 --faults 170 --seed 21`: 16 ranks, with the default lease | 134447a6 | The serial digest after 27 minutes, 171 faults and 106 restarts. Each of 14 kinds struck 12 or 13 times, among them kills, pauses, cut links and returns with an empty or an old disk |
| One Slurm submission of the ocean, through a suspension, a raised limit, a restart of the controller, a preemption and a reboot of the batch host | 134447a6 | COMPLETED, with the serial digest |
| `mpi_heat.c` under `join --launcher`, four times, with up to 14 random kills of ranks, `join`s, nodes and MPI daemons | 941699a6 | Three gave the right field. One [ended early](../bugs/launching/daemon-lost-during-relaunch.md) |
| The same with a failure of its own | 941699a6 | A crash, two exits and three aborts ended it at once. Aborts with 0 and 137 were launched again |
| `audit/audit.py --turns 6 --seed 8`, with 0ceac85 as the release, and without the six large scenarios | 134447a6 | No lost or stale value in 880 faults. See below |

The audit:

- `rumour-disk-doubled` did not finish, since its job [used up its restarts](../bugs/launching/lost-rack-uses-up-restarts.md).
- One rank's child got `FDSM_UNAVAILABLE` in the millisecond in which its node was killed. By the code that was its `fdsm_attach`, which the workload records as a sync, and which may fail so. The job restarted.
- 16 of 3.9 million waits were late. The three that were printed took 1.1 to 1.2 s. They were not traced.
- No process was fenced by load, and no job restarted without a fault.
