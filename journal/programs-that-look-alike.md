# Programs that the library cannot tell apart

Status: current, but for variables other than `swapped-buffers` and `phases-share-a-name`: see [one value for each name](one-value-for-each-name.md).

The library sees a program's calls, and the address and bytes of each protected variable at each call. Where two programs agree in all that and need different answers, no rule serves both.

## Wrong answers that stay

`tests/private_state/test_twins.py` runs each pair, and checks that their traces are equal, that the first is right and that the second is wrong. The first follows the manual of 0.3.0, so it must not be refused either.

| known issue | follows the manual | gets a wrong answer |
| --- | --- | --- |
| `swapped-buffers` | Uses `levels[step % 2]` | Swaps two pointers |
| `new-handle-rolls-back` | Asks a new handle for the saved value, in a buffer that it has used since | Has gone on with the variable |
| `phases-share-a-name` | Is extended by `--resume` | Begins its next member |
| `rename-in-the-input` | Begins a phase with a name of its own | Has renamed its variable |
| `put-precedes-protection` | Gets its first values from another rank | Gets a halo from it |

Two rules that need no guess were weighed against those pairs. *Hand a value out once for each rank and attempt* gives the second pair's first program a wrong answer.
*Fail a job that leaves a saved value unclaimed* refuses the fourth pair's, and any run that does not reach one of its routines.

Three more have their pairs in `tests/client`.

| known issue | follows the manual | gets a wrong answer | why no rule serves both |
| --- | --- | --- | --- |
| `omp-critical` | Each rank adds to its own word of a page, and waits inside for the other | Both add to one word | The calls and pages are the same. A lock for the job hangs the first, and a refusal at a fault ends it |
| `emulated-atomics` | Stores to the block, then adds to a private sum | Stores there, then adds to the block | The calls have no argument, and the page is writable in both. Only protecting every page at every use tells them apart, at 35 to 53 ms |
| `pinned-buffer` | Registers private memory with a GPU, by an address from before the library was loaded | Registers the block by it | The library sees neither call. To refuse any GPU that is already in use ends the first |

A static MPI is unseen in the same way. `--wrap` could reach it, and was not built: it takes some 500 flags in every program's link, and a static library of stand-ins.

## Hangs that stay

In `section-awaits-checkpoint`, a rank's child holds a lock and polls for a file. In one run a third party made the file after 50 s, and the job finished, as is promised for a long section.
In another only the rank would have made it, after its checkpoint, and the job hung. The program was the same, so any bound that ends the second also refuses a first.

In `helper-awaits-checkpoint`, a process has run its functions, its helper asks for a lock, and another rank stays away. That rank may need the section, or may only be slow, and nothing shows which.
If it is slow, the manual of 0.3.0 promises a checkpoint without the section. Once the section is in, each way on breaks that program. A second run of the functions was built, and repeated a row of a log.
With none, what a function has packed is older than the block, as was also seen. A refusal ends a sound job. So only keeping the section out serves it, and that hangs the other.

## Refusals that stay

Each also has a sound twin, so none can be exact. They stay because the wrong answer with status 0 is worse: a refusal loses nothing, says what to change, and is an upgrade step in the changelog.

| refused | would have been right | would have been wrong |
| --- | --- | --- |
| A name is protected anew right after a checkpoint of its last step | A restart skips a phase if `step > end` | It skips it if `step >= end` |
| A restart protects a name twice before its first step | It renews the array that it has just got back | It passes through a finished phase |
| Another build's value is unclaimed at the first step, and a name of its size is missing | The variable is new, and the old one's routine is called later | It was renamed |
| A new handle undoes changes to a variable from before the restore, and no restore follows | It wants the saved value | It had gone on with the variable |
| A rank is over 10 s late for memory that others can reach, and that has other first values than before | They differ in each run, as a seed does | A neighbour has put there |

Where a later call settles the doubt, the refusal waits for it: a restore, or the old name's protection.

The first could be put off until a restart, by a note that no restore undoes. That was not built. A clean stop at the phase's last checkpoint comes before the note, and an archive's copy lacks it, so both would be wrong in silence.
Today a trial run shows the mistake at the first change of phase.
