# Calls through another wrapper of libc went past the library

- **Found by** an independent test of the library.
- **Showed as** `EFAULT` from `fwrite`, in a driver with AddressSanitizer whose model is a shared library. For root, a `pread` with
  `O_DIRECT` or a `process_vm_writev` into the block succeeded, and stores were lost.
- **Cause.** The library came after libc, so the wrapper had got libc's addresses from `dlsym`. Only relocations were rebound.
  And any other definer of `process_vm_readv` was taken for the library.
- **Fix.** The static variables of each object that defines one of the calls are rebound too, which gives the order of
  `LD_PRELOAD`: wrapper, library, libc. Addresses that a wrapper keeps on the heap are not found.
- **Test.** `Loading.test_calls_that_pass_through_an_earlier_wrapper_of_libc_are_served`.
- **Cost.** Up to three passes over such an object's static data, once in a process.
