# A Fortran pointer to a component gave wrong sums, and changed other components

**Found by** an independent test of the clients and connectors.

**How it showed.** After `field => p%y` in one scope, `call dsm%allreduce(field)` in another summed half of the `y` and some of the `x`, with status 0.
`broadcast`, `put` and `get` used the wrong cells too.

**Cause.** gfortran 12 passes the pointer's descriptor, whose span is the size of the whole element. Indexing an argument that is no pointer ignores
the span, and the binding found the strides by indexing.

**Fix.** The span does go into a C descriptor, so the binding asks the standard's `CFI_address` where the elements lie. That serves every type with one procedure.

A polymorphic array comes with the size of its declared type and the span of its dynamic one, and so looks like a pointer to a component of a derived type.
`read` and `write` take it as whole elements if `bytes` are too many for anything else, and otherwise refuse it. They refuse a strided section of `class(*)`.
One of another class cannot be told from a section of the declared type, and is taken for that.

For `field(2:)` the caller itself adds the size of the component to the address, and not the span. The binding gets a sound descriptor of other memory, like that of a
pointer to a neighbouring component. For a `contiguous` argument the compiler copies the right elements, so `allreduce` and `get` declare that. `broadcast` and `read` cannot, since
[all of the copy is put back](broadcast-root-undoes-stores.md), nor `put` and `write`, since [expressions go wrong](fortran-transposed-component.md). Those four refuse an array whose span exceeds its elements.

**Test.** `tests/bindings/fortran_arguments_test.f90`. Some 50 more forms of argument were compared one by one, for a span that the compiler leaves unset, and none had one.

**Cost.** Two small calls for each array, and one for each axis. Another compiler's runtime must have `CFI_address` under that name; only gfortran was tried.
The four calls take no pointer to a component, which 0.2.0 did, and `read` and `write` no part of a polymorphic array with extended elements.
As with 0.2.0, gfortran 12 crashes on an assumed-rank argument of `allreduce` or `get` that is not `contiguous`.
