# The library's fixes, checked together

On one busy machine, with glibc 2.36 and GCC 12, at 298b1e15.

| what ran | result |
| --- | --- |
| The 17 scripts of the library's first tester, three times each and once without the trigger | 16 pass. The one on [OpenMP's complex atomics](../bugs/library/emulated-atomics.md) fails |
| 21 scripts of later testers, likewise | 19 pass. One fails for [a `kill` command](../bugs/library/kill-command-fails-job.md). One cannot run: it calls `fdsm_message` from C by its old signature |
| The 39 tests of `shared_objects_test.cpp` and `odd_threads_test.cpp`, built as a program, as a program's shared library, and for `dlopen` | All pass in all three |
| The same three, built against the header and library of 0.3.0, and run on the new library | All pass |
| The ocean of 0.3.0, and a C, a C++ and a Fortran example that were built against it | The same results on both libraries |
| `launch.workers_old_kernel`, where the kernel never tells how a process ended | Passes |
| Five ranks of 192 threads on one core, for 90 s | Passes. So did three runs at 01dff6c8 |
| A pause of a program that has used POSIX AIO, and of its node: 1,200 times, eight at once on two cores | None ended. The one silent death on record stays unexplained |

These tests fail on the programs and library of 0.3.0, as they should:

- `client_versions`, in each of its six cases with a shared library;
- the destructor's in `bindings.failures`;
- the guard's `ignoring`, `handler_mask`, `wait_mask`, `AProcessThatIgnoresTheSignalUnseen*` and `NoneOfHundreds*`, each with stale loads.

## The first tester's leads

| lead | outcome |
| --- | --- |
| A handler's mask of all ones | [Fixed](../bugs/library/handler-mask-blocks-guard.md) |
| A child deletes its parent's timer | [Fixed](../bugs/library/child-deletes-guards-timers.md) |
| `fdsm_message` in Fortran's threads | [Fixed](../bugs/bindings/fortran-message-mixes-threads.md) |
| `std::unique_lock` unlocks twice | Fixed. Its script passes |
