# After `fdsm_map`, `dlopen` ran constructors in the wrong order

- **Found by:** an independent test of the library and bindings.
- **How it showed:** A module needed `libcompute.so`, whose constructor used a value that its own dependency's
  constructor sets. It saw zero, and the job ended with status 0. Any name with "omp" in it would do.
- **Cause:** As each object starts, the library looks for OpenMP runtimes. It opened the candidates with `RTLD_NOLOAD`, and
  the loader then runs the constructors of one that has yet to start, ahead of those of the object that is starting.
- **Fix:** It reads the candidates' symbol tables, and opens nothing. So it no longer keeps a runtime loaded either,
  and the entries of one that has gone are used again.
- **Test:** `client_loading`.
- **Cost:** None.
