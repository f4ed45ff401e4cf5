# Each rank has its own cores, and polling goes by the job's

Status: current.

## Binding

**The problem.** The launcher bound ranks only if the whole cluster was on one machine, with one or two processors for each rank. Otherwise every rank got all of them. With `OMP_PROC_BIND=close`,
OpenMP then put the threads of all ranks on the same first cores: four threads ran on two of four. Under Slurm the launcher pooled its tasks' masks, with the same result, and under `--cpu-bind=rank` a whole host had one core.
Shares went by the kernel's numbers, so on most machines with two threads a core, ranks 0 and N/2 had the same core.

| Option | Outcome |
| --- | --- |
| Read `/sys` ourselves | Not built. Caches, sockets and cgroups are what hwloc is for |
| hwloc in the library, so that a rank binds itself | Not built. The library lives in other people's programs, and OpenMP has read its mask before the attach |
| **`hwloc_distrib` in the launcher** | Chosen. `bind_ranks` is a pure function, tested on 300 drawn machines |
| Keep spare cores unbound | Needless: the shares cover all cores, so two ranks on 32 get 16 each, and the scheduler still has room |

hwloc's plugins and its x86 part are switched off. The first load graphics libraries, and the second moves the launcher to every processor in turn, also to other jobs'.

A node allocates every frame, so it is kept on its ranks' socket, and first touch does the rest. **That was tested only on synthetic topologies:** the machine at hand has one socket.
Nodes that outlive a job are left alone, and so are the ranks of `fdsm join`, which MPI binds.

## Polling

**The problem.** A thread polled only if the *machine's* runnable threads were fewer than *its own* cores. So a job with 16 idle cores of 32 never polled while another job filled the rest.

| Option | Outcome |
| --- | --- |
| `/proc/schedstat` has each core's run and wait times | Missing without `CONFIG_SCHEDSTATS`, as here, and it is only updated when threads change places |
| Subtract the other cores' busy time from the count | Right if they are not overloaded. With 70 threads on the other 16 it still says "full" |
| Go by how long a `sched_yield` takes | `lull` does that for ranks. Not tried for nodes, whose rules were all tuned on the count |
| **Also bound the count by our cores' idle time in `/proc/stat`** | Chosen. It is read every 40 ms, and every 160 ms on full cores. A job with the whole machine behaves as before |

Its gain by itself was not measured cleanly: the runs that should have shown it differed more among themselves.

## The lookout lets go

A node's next start skips the lease only once every process has left the old one. The launcher's lookout stayed attached to its host's first node between its looks, and that is the node that ranks share.
It now detaches after each look. From killing node 0 to computing again took 1.80, 1.78 and 1.73 s, and then 0.49, 0.52 and 0.67, at 0e5d7afe.
The first form let go when the launcher noticed the death, and 8 of 13 kills still waited. The test stops the launcher between two looks, kills the node, and takes the lock that its next start would.
