# Nine OpenMP runtimes ended a process that used no OpenMP lock

- **Found by:** an independent test of the library and bindings.
- **How it showed:** Python loaded nine private copies of libgomp, as binary packages bring, and `fdsm_map` killed it.
- **Cause:** The library has a set of entry points for each runtime, and had eight.
- **Fix:** It has 128, for those that are loaded at one time. The loader itself refuses the twelfth copy of libgomp, for lack of
  thread-local room. Having no bound would take code that is written at run time, and going on with a warning would leave locks that exclude nobody.
- **Test:** `client_loading`.
- **Cost:** The file is 0.5 MB larger, with its debugging information.
