# Fortran's `put` and `write` of `transpose(g%depth)` stored other components

**Found by** an independent test of the latest fixes.

**How it showed.** `call dsm%put('s', transpose(g%depth))` stored 1 10 100 3 for 1 3 2 4, with status 0. So did `transpose(z%re)`. 0.2.0 was right.

**Cause.** Unless the dummy argument is `contiguous`, gfortran 12 passes the descriptor of `transpose(g)`. The binding had dropped `contiguous`,
which [gives wrong cells for other forms](fortran-associate-section.md).

**Fix.** The descriptors of `transpose(g%depth)` and `transpose(g)` were compared, and are the same: the component's offset is lost, so the right cells cannot be had.
`put` knows its type, and refuses elements that are larger. `write` refuses fewer bytes than the whole of an array of a derived or complex type
whose first stride is the longer of two. The message says to add parentheses, which make the compiler evaluate the transpose.

If `g` has one row, its transpose can have the very descriptor of a plain array of one column, and `write` took it for that. It now refuses a part of either.

**Tried:** `contiguous` again, together with the binding's own packing. That makes `transpose(g%depth)` right. But gfortran 12 then describes `(transpose(a))` and
`transpose(a + 0)` with their axes swapped and sometimes no span, and copies a polymorphic section with the wrong size of element.

**Test.** `transposed_components` in `tests/bindings/fortran_arguments_test.f90`; `test_a_transposed_row_of_components_is_written_or_refused`.

**Cost.** A call that worked in 0.2.0 needs parentheses. So does a `write` of a part of the transpose of whole elements of a derived or complex type, or of a part of such an array with one column.
