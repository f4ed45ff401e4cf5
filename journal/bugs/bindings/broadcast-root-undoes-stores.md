# The root of a broadcast undid other ranks' stores, in Python and Fortran

Status: fixed. Components, which were still copied, are now refused: see [fortran-arguments-are-never-copied.md](../../fortran-arguments-are-never-copied.md).

**Found by** an independent test of the bindings.

**How it showed.** Rank 0 broadcast a column of a shared array, and the others then added to their own rows of it. Most additions were lost, with status 0.

**Cause.** A strided array is packed, and the copy was put back on the root too, after the meeting had let the others go on.

**Fix.** The root's copy is never put back, nor is any after a refused call. Python accepts a read-only array on the root.

**Test.** `root_is_only_read` in `tests/bindings/fortran_ranks_test.f90`; `test_the_root_of_a_broadcast_is_only_read`.

**Cost.** None.

**Still open,** from a later test: for a component of an array of a derived type, as `p%x`, gfortran 12 makes the copy in the caller, and puts it back after the library has returned.
The library sees only an ordinary array, and cannot hold the other ranks until then. `intent(in)` would stop the copy back, also for the receivers. A pointer argument would refuse
every array that is no target. This is `fortran-component-copied-back`.

**Tried** with gfortran 12.2, to be given the component itself:

| the dummy argument is | result |
| --- | --- |
| `asynchronous`, `type(*)`, or `volatile` with a fixed rank | Still a copy. `volatile` with any rank refuses sections |
| `class(*)`, or an `intent(in)` pointer | No copy, but the address is that of the whole element, and not of its component |
| In a `bind(c)` procedure | A type-bound one is refused for its polymorphic argument. With an implicit type that passes, but a `complex` component of 24-byte elements then comes with a stride of 16 |
| The same, with the C descriptor read in C | `p%x` comes right, with no copy. But [a misplaced `field(2:)`](fortran-component-pointer.md) then has the same descriptor as another component, and could not be refused |

`put` and `write` copy nothing back. `allreduce` and `get` copy back only what they define, if they succeed. `read` into `p%x` has the compiler put all of it back,
also beyond `bytes`, which can undo others' stores there in the same way. For other sections see [fortran-read-copies-section-back.md](fortran-read-copies-section-back.md).
