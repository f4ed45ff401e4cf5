# Fortran's `read` stored to all of a strided section

Status: fixed. Components, which were still copied, are now refused: see [fortran-arguments-are-never-copied.md](../../fortran-arguments-are-never-copied.md).

**Found by** reading the binding, after [broadcast-root-undoes-stores.md](broadcast-root-undoes-stores.md).

**How it showed.** A read of 9 bytes into a section whose second half was read-only ended with `SIGSEGV`. In the block, such stores of old values can undo other ranks'.

**Cause.** The argument was `contiguous`, so the compiler packed the section and put all of it back.

**Fix.** `read` and `write` pack by themselves, as the other calls do, and only `bytes` of the section. They take `associate` names now,
and refuse a strided section that is shorter than `bytes`. A component, as `p%x`, is still copied by the compiler: that is `fortran-component-copied-back`.

**Test.** `read_stores_only_its_bytes` in `tests/bindings/fortran_arguments_test.f90`.

**Cost.** Sections are copied an element at a time.
