# Under gfortran 14, calls on a component succeeded and did nothing

**Found by** a tester of the library.

**How it showed.** `allreduce`, `broadcast`, `get` and `protect` of `floes%area` gave status 0 and left the old values.

**Cause.** That compiler passes a copy for `class(*)`, and does not put it back.

**Fix.** See [the decision](../../fortran-copies-are-recognised.md). A refusal by the binding now also sets `fdsm_message`, which was empty or stale.

**Test.** `bindings.gfortran14.*`, which build the Fortran tests again with that compiler.

**Cost.** The decision lists what no longer compiles or is refused.
