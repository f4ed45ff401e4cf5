# A quick loop

Status: current.

An edit to one of the engine's headers cost about 14 minutes of processor time before a seed could run, and as much again for the planted bugs.

## Unity builds

An empty file that includes `coherence.h` costs 10 s, so the cost is in the headers.

| option | result |
| --- | --- |
| A precompiled header | Saves under 2 s a file |
| One file for `coherence/` | 42 s against 204 |
| One file for each of the engine's ten folders (chosen) | 189 s at `-O1`, against 830 s for 86 files at `-O2`. Both were taken on a busy machine. Eight names clashed |
| The same for the simulator, the command in three parts, and the stories in eight (chosen) | The command: 57 s against 178, with the same difference in options |
| `launch/` and `client/` | Not done. A file costs 2 to 5 s there, and the interposed files must each see libc's headers in their own way |

A source's part follows from a hash of its name, so a new file cannot make two old ones clash. `-DFDSM_UNITY=OFF` builds each file alone, and the linter uses that, so a missing include still shows.

## Why `launch.slurm` timed out under the sanitizers

Its seven tests shared one limit of 300 s. On three cores that a compiler also used, they took 34 s, and 104 s with sanitizers, of which the ocean's was 70.
That test makes 4,800 exchanges. The size of the block was a wrong guess: 64M was no quicker than 64G. The cause is the sharing of cores. Each exchange needs all ranks and nodes
to run several times in turn, and each such turn waits for a busy neighbour's time slice. Five steps of six ranks on three cores, twice in turns:

| beside | seconds |
| --- | --- |
| Compilers at low priority | 4.9; 4.8 |
| Those, and a busy loop on each core | 18.9; 20.6 |

That is 33 ms an exchange, or 160 s for the test's 40 steps, with one competitor for each core. The run that failed had up to three. Nothing hung. The ocean's test now has a limit and eight cores of its own.
Fewer turns for each exchange would help real jobs on shared cores too.

## Reservations and caches

Each test's processor time was measured with its orphans', in one `make test` of 586 s on 32 cores that builds also used. The tests reserved 17,261 core-seconds and used 5,000.
Those of the launcher reserved 5,820 and used 874. So a test now reserves two cores and not three, and the fault tier keeps its four. One core would fit the mean, but a job's start needs more than its mean, and that was not tried.

Builds go through ccache. The linter skips a source that has passed with the same bytes in it and in all its headers, and begins with the files that were changed last.
