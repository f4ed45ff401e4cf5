# Fortran sections named by `associate` gave wrong sums, broadcasts, puts and gets

**Found by** an independent test of the bindings.

**How it showed.** `call dsm%allreduce(interior)` on a name for `a(1:nx, 1:ny)` used the first nx * ny elements of `a`, halos included, with status 0.

**Cause.** The binding declared its arrays `contiguous` and left the packing to the compiler. gfortran 12 takes an associate name to be contiguous already.

**Fix.** The binding works out the strides and packs by itself. Passing the array on to an inner `contiguous` argument was tried first, and crashes
the compiler. [fortran-component-pointer.md](fortran-component-pointer.md) says where the strides come from.

**Test.** `layouts` in `tests/bindings/fortran_ranks_test.f90`.

**Cost.** Sections are copied an element at a time. Contiguous arrays are not copied.
