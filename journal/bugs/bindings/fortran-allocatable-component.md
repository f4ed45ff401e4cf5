# A derived type was saved without its allocatable arrays

**Found by** a tester of the library.

**How it showed.** After a kill the job went on with the first values of `ocean%heat`, and ended with 0.

**Cause.** `protect` took the scalar's bytes, which hold only the array's descriptor.

**Fix.** gfortran gives such a type a method `_final`, at any depth. `protect` refuses a type that has one, also with `bytes`, since that is how an array of them is given.

**Test.** `Protected` in `tests/bindings/test_fortran_components.py`.

**Cost.** A type with only a finalizer is refused too. Its first component with `bytes` still takes all of it.
