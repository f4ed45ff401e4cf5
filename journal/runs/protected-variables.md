# Checkpoints with protected variables, under kills and stops

All ran on three cores of a busy machine.

| run | commit | result |
| --- | --- | --- |
| The testers' 29 scripts on checkpoints and 24 later or related ones, three times, and once without their triggers | cc59b15 | All 212 passed, some by a refusal. Three scripts on swaps in Python were left out, since [that attempt was undone](../bugs/checkpoints/buffers-are-swapped.md) |
| `private_state.drawn` for 3,608 s on one core: seeds 1000 to 1331, each in a job and alone | Just before fd898d3 | No failure. It then still accepted a refused checkpoint without checking its cause |
| `private_state.planted` | 35f69ea | All six bugs were caught |
| `ROUNDS=10` of `test_models.py`: C with one-sided MPI, protected before and after the restore; Fortran with allocatables; Python | cc59b15 | Each had the bits of its unprotected build, after five killed ranks, five killed nodes and ten clean stops |
| The Fortran and the Python model, stopped under 0.3.0 at steps 5,127 and 5,095, and resumed | cc59b15 | Both had the bits of their unprotected builds, at steps 7,339 and 8,261 |

## The testers' leads

| lead | what came of it |
| --- | --- |
| A rank with a variable exits with 0 after its checkpoint has timed out | It shows. The job ends with 1, and names the rank and the call. That is right, since the variable was never copied |
| An outsider's restore is made twice if its node stalls | Not hit in 250 rounds with a pause at a random moment. In 227 the restore had ended before its repeat, and another's write between was kept |
| A commit that is aborted looks like one that has ended | Read, not run. The node fences the attempt's ranks right after the abort, before it answers any wait |
| In Python, Ctrl-C just after a collective call looks like one that has ended it | Not run. Python may raise that at any later instruction too, so no binding can tell the program which it was |
| A put or a message into a protected halo is undone by the restore | Not for a variable that is protected before it. [For one that is protected after it](../bugs/checkpoints/late-protection-undoes-put.md), it was |
| A send with a late wait hangs | Not at a step or a checkpoint. [In a refresh](../bugs/checkpoints/refresh-stalls-mpi-send.md) it did. MPICH was not run |
| A kept standard output loses lines while mpirun is paused | The checkpoint is refused |
| Parallel NetCDF with pending writes | All 40 records were right. MPI-IO was not run |
| An array is not plain again after a restore | It is |
| Later tiles keep their counts if one fails after a restore | Read, not run. Each tile now looks at the count of restores itself |
| Another process of the rank gets a sum that has timed out | The job ends, and gives no wrong sum |
