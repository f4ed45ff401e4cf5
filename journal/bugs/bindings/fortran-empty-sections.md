# Fortran refused some empty arrays

**Found by** an independent test of the latest fixes.

**How it showed.** `allreduce(a(:, 3:1))` said "no memory holds 18446744073709551614 elements", and `put(pack(v, nothing))` "has no -1 cells".

**Cause.** gfortran 12 does not clamp `shape` of an assumed-rank argument at 0.

**Fix.** The binding clamps the extents, and counts the elements from them. A comparison with 0.2.0 then showed that `allreduce(v(3:1))` of an assumed-shape `v`, and
`a(2:3, 3:1)`, were still refused. An assumed size has a last upper bound of -1 and no gaps, so the binding now takes every other array with an extent of -1 for empty.

**Still open:** `fortran-empty-taken-for-assumed-size`. A last extent of -1 also stands for an assumed size, which can arrive through a caller's own
assumed-rank argument. The descriptors were compared: `v(3:1)` has that of `x(*)`, and an empty `pack` that of `x(0:*)`. To clamp these would turn the refusal of an
assumed size into a sum that is silently left out. So they stay refused, unless another axis is empty, the array has gaps or the address is null.
gfortran's own descriptors were compared too, since they keep the bounds that C's lose. They are the same, word for word, so one procedure for all ranks cannot be right for both.
A procedure for each rank was then built in a small module. It gets both empty arrays right. But the compiler refuses it beside one of assumed rank, and without that it refuses a caller's own assumed-rank argument, which works today.

**Test.** `empty_sections` in `tests/bindings/fortran_arguments_test.f90`.

**Cost.** None.
