# Fortran calls refuse arguments that 0.2.0 got right

Status: replaced by [fortran-arguments-are-never-copied.md](../../fortran-arguments-are-never-copied.md): calls that store take no copy, and refuse components.

**Found by** an independent test of the latest fixes.

**How it showed.** After `field => p%y` in another scope, `broadcast`, `read`, `put` and `write` of `field` stop the program. So does a `write` of a part of a complex array with one column.

**Cause.** 0.2.0 declared these arguments `contiguous`, so the compiler copied the right elements. Without that, `field` [looks like a misplaced `field(2:)`](fortran-component-pointer.md),
and the column [like a transposed row of components](fortran-transposed-component.md).

**Fix.** None was found: `fortran-sound-arguments-refused` is open. With gfortran 12.2, `contiguous` would make each call silently wrong for some other form, as it did in 0.2.0:

| call | with `contiguous` |
| --- | --- |
| `broadcast` | The root's copy of a strided section is put back, and [undoes other ranks' stores](broadcast-root-undoes-stores.md) |
| `read` | [All of the copy is put back](fortran-read-copies-section-back.md), also beyond `bytes` |
| `put` | `transpose(matmul(a, b))`, or that of any function's array, has the descriptor of a plain array of the shape before the transpose |
| `write` | A strided section of a polymorphic array comes as a copy of the declared type's parts, just like a section of that type. Only `bytes` beyond that copy could be refused |

`write` is the nearest to a gain: the descriptors of some 40 forms were compared, and no other was unclear. A compiler's temporary has lower bounds of 0, and its elements lie in a row whatever its strides say.
But the compiler would then copy every strided section that is written, and with `-Ofast` a large one would overrun the stack. That is commoner than a pointer to a component.

**Tried:** taking a descriptor that is not on the thread's stack for a whole pointer, or a whole array. That helped no form: the caller builds a new one on its stack for those too.
A pointer argument would get the pointer's own, but a generic name cannot choose between that and an ordinary argument.
For the column, the strides do tell most transposed rows from a plain array, but `transpose(g(1::n, :)%y)` of one row and `n` columns has the very same.

**Test.** `test_sound_arguments_are_taken` in `tests/bindings/test_fortran_components.py`, which is expected to fail, and checks that the copies which the documents advise are right.

**Cost.** Such programs must give a copy.
