# Fortran's calls recognise the compiler's copies

Status: current. It replaces [fortran-arguments-are-never-copied.md](fortran-arguments-are-never-copied.md).

**Problem.** That design rested on gfortran never copying an array for a `class(*)` argument. From version 14 on it copies `p%x`, and puts nothing back.
So `allreduce`, `broadcast`, `get`, `read` and `protect` succeeded and did nothing. The module's own version says nothing, since 14 reads a module that 12 has built.

| the argument is of any rank, and | `p%x` under 12 and 13 | under 14 to 16 | the caller's `u(0:n)` |
| --- | --- | --- | --- |
| `class(*)` | Misplaced, and can be told | A copy from 0, not put back | From 0 |
| Of one type, or `type(*)` | A copy from 0, put back | The same | From 1 |

**Calls that store** have a procedure for each type. A copy is then put back, so `allreduce` and `get`, which store all of it, are simply right.
`broadcast` and `read` refuse it, since at a root, or beyond the bytes read, it would undo other ranks' stores.
gfortran 11 keeps the caller's bounds, so there nothing can be told, and they take the copy.

**`protect`** must never take a copy, and must see a derived type's allocatable components, which only `class(*)` shows. The options:

| option | why not |
| --- | --- |
| A procedure for each type, and another name for derived types | Exact, but every program that protects a derived scalar stops compiling, under every compiler |
| `type(*)`, with derived types only by `bytes` | The same programs are refused at run time, and `bytes` hides the allocatable components |
| `class(*)` for scalars beside procedures of any rank | Ambiguous by the standard. gfortran takes it by a slip in its check, but not with an optional `class(*)` for `bytes`, nor for text: about 80 procedures |
| A procedure for each rank | An argument of one rank keeps the caller's bounds, so nothing is gained |
| A pointer with `intent(in)` | Never copied, but every variable would need `TARGET` |
| A `bind(c)` procedure | Never copied, but cannot be bound to a type |

**Choice.** `protect` keeps `class(*)`. A copy begins at 0 on every axis, and lies on the heap or the stack. One on the heap is freed after the call, which the next step refuses.
One on the stack has, word for word, the descriptor of a local `u(0:n)`. Both are refused, with the advice to write `u(:)`, unless the section `.comment` of the calling object shows that no GCC of 14 or later has had a part in it.
That is the narrowest break found: small or automatic local arrays from 0, under 14 and later. It is the known issue `fortran-local-taken-for-copy`.

**Tried.** 32 forms of array, in each of the five calls, under gfortran 11.4, 12.2, 13.4, 14.4, 15.3 and 16.2. Each was right or refused, but that 12 and 13 cannot compile `z%im` as such an argument.
The trial also showed that gfortran 11 rewrites a descriptor that goes to a C function, even the caller's own pointer. All five calls had been wrong there for a pointer to a component. The binding now gives C a copy.

**A wrong guess.** The prototype took any array from 0 to -1 for an empty copy. An assumed size `x(0:*)` has those bounds too, and its sum would have been left out.

**Price.** Wrong types fail to compile, and so does a `read` into a type with bound procedures, as a `write` always did. `broadcast` and `read` refuse a pointer that its scope ever aims at a component.
The compiler puts a refused copy back, which is `fortran-refused-copy-is-put-back`. `intent(in)` would prevent that, but lets other compilers drop the call's stores.

**Time,** for one rank, least and greatest of three runs, in µs. The machine was busy.

| | `read` of a scalar | `allreduce` of 4 doubles | Of a million | `protect` again | Of a local array from 0 |
| --- | --- | --- | --- | --- | --- |
| Before | 0.12 to 0.15 | 1.8 to 2.9 | 17,300 to 18,100 | 2.3 to 2.5 | 2.4 to 2.5 |
| After | 0.07 to 0.10 | 0.7 to 0.9 | 16,600 to 25,600 | 2.6 to 2.7 | 30 to 32, to read `.comment` |
