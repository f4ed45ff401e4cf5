# A rank keeps its count of cores

Status: current.

## The problem

OpenMP, OpenBLAS and many programs start a thread for each core that they may use, and the count decides the order of a sum. The launcher chose that count anew in each attempt, so the commonest fault of all, a lost host with no spare, gave other bits with status 0.

## Options

| Option | Why not, or why |
| --- | --- |
| Set `OMP_NUM_THREADS` | OpenBLAS caps it at the binding, and `sched_getaffinity` shows the change to any other program |
| End the job if a count differs | That ends every job without threads that loses a host |
| Counts in the job record | They would travel with each copy. But 400 hosts would each have to swap the record, and uneven shares such as 3, 2, 3, 2 do not fit in it |
| **Counts in control pages, and binding to as many cores** | Each host writes its own ranks' words once. A copy's manifest has them, and the loader writes them back |

The words lie where the pulses of `join`'s ranks from 32,768 on would. Each is marked with the run that began the job, or last had leave to change it, so nothing has to clear them.

## Which cores

A rank whose share has the right size keeps it. Any other takes the least used cores of its share, or of its socket. Cutting each share down to its first cores was wrong: with more ranks than cores each share is a whole socket, and all ranks met on one core.
Ranks that have grown into each other's cores spun 30 times slower, so they get `OMP_WAIT_POLICY=passive`.

## Too few cores

No binding helps on a host that has fewer cores than one rank had. OpenMP is told the count. Refusing such a host would end jobs that have no threads at all, so it is kept.
A rank that has loaded a BLAS with threads is the exception, since OpenBLAS starts no more threads than it has cores: its host is drained like one with another library. A program that counts its cores itself cannot be told from one that has no threads, and goes on.
