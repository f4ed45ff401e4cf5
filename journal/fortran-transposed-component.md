# Fortran's `put` and `write` of `transpose(g%depth)` stored other components

**Found by** an independent tester of the latest fixes.

**How it showed.** `call dsm%put('s', transpose(g%depth))` stored 1 10 100 3 for 1 3 2 4, with status 0. So did `transpose(z%re)`. 0.2.0 was right.

**Cause.** Unless the dummy argument is `contiguous`, gfortran 12 passes the descriptor of `transpose(g)`. The binding had dropped `contiguous`,
which [gives wrong cells for other forms](fortran-associate-section.md).

**Fix.** The descriptors of `transpose(g%depth)` and `transpose(g)` were compared, and are the same: the component's offset is lost, so the right cells cannot be had.
`put` knows its type, and refuses elements that are larger. `write` refuses fewer bytes than the whole of an array of a derived or complex type
whose first stride is the longer of two. The message says to add parentheses, which make the compiler evaluate the transpose.

**Still open:** `fortran-transposed-row`. If `g` has one row or one column, the binding sees one stride only, and `write` takes the array for `g` itself.
For one row the descriptor is that of a plain array of one column, of which a part may be written.

**Test.** `transposed_components` in `tests/bindings/fortran_arguments_test.f90`.

**Cost.** A call that worked in 0.2.0 needs parentheses. So does a `write` of a part of the transpose of whole elements of a derived or complex type.
