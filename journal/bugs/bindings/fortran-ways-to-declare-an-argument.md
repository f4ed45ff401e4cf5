# No declaration of a Fortran argument is right for every array

Status: replaced by [fortran-arguments-are-never-copied.md](../../fortran-arguments-are-never-copied.md): calls that store take no copy, and refuse components.

This is why `fortran-component-copied-back`, `fortran-failed-get-copied-back`, `fortran-sound-arguments-refused` and `fortran-section-overruns-stack` are open.

**Tried** with gfortran 12.2: 108 declarations, each given five forms, with the descriptors printed from C. They were `integer`, `type(*)` and `class(*)`; any rank and rank 1; with and
without `bind(c)`; and nine sets of `target`, `contiguous`, `asynchronous`, `volatile`, `pointer` and intents. Those that compile fall into these kinds. `field` points to `p%y`.

| the dummy argument is | `p%y` | `field` | `field(2:)` | `a(::2)` |
| --- | --- | --- | --- | --- |
| `contiguous` | Copied | Copied | Copied | Copied |
| Of any rank | Copied | Right | Misplaced, and described like `field` | Right |
| Of one rank | Copied | Right | Misplaced, but can be refused | Right |
| `class(*)`, or an `intent(in)` pointer | Misplaced, and described like `field` | Right | Misplaced, but can be refused | Right |
| In a `bind(c)` procedure | Right | Right | Misplaced, and described like the other three | Right, or copied if `contiguous` |

A copy is the caller's. It is on the stack with `-Ofast`, and is put back after the call unless the intent is `in`, whatever the callee does.

- Only `contiguous` gets `field(2:)` right, which 0.2.0 did, and it copies every section.
- Only `bind(c)` gets `p%y` right with no copy, and then `field(2:)` changes other components with status 0.
- `class(*)` never copies, and could refuse all that is misplaced. But it would refuse `p%y` in private memory too, which is plain use.
- A procedure for each rank would take `field` and every empty array, and end the copies of sections. It would refuse `field(2:)` in `allreduce` and `get`, and still copy `p%y` back.
  And a program that passes on its own argument of any rank would no longer compile, since a generic name cannot have both kinds.

So each change mends one form by breaking another that works now. None was made.
