# The scan of a wrapper's static data crashed on a guard page, and read untouched arrays

- **Found by** an independent test of recent fixes.
- **Showed as** `SIGSEGV` when a program with clang's AddressSanitizer, or its own `write`, loaded the library and had a
  static stack with a guard page. With 16 GB of untouched static arrays, loading and mapping took 9 s.
- **Cause.** The fix in [wrapper-of-libc-bypasses-library.md](wrapper-of-libc-bypasses-library.md) loaded every word of
  every writable segment.
- **Fix.** Only pages that `mincore` finds, and that the kernel can read for the thread, are scanned. `mincore` misses pages
  in swap, so a process that has any, or has no `/proc`, scans all readable pages.
- **Rejected.** `/proc/self/pagemap` and `/proc/self/mem` cannot be opened after `setuid`. Containers may forbid `process_vm_readv`.
- **Test.** `Loading.test_a_wrappers_guard_pages_and_untouched_arrays_are_left_alone`.
- **Cost.** One system call for each page in use. A page that another thread protects during its scan can still fault.
