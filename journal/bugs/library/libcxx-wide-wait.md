# With libc++, a wait on a wide atomic took two seconds

- **Found by:** an independent test of the library.
- **How it showed:** Each turn passed through a `std::atomic<long>` took 2 s in place of 10 ms.
- **Cause:** Only untimed waits were shortened, and libc++ gives its wait a limit of 2 s.
- **Fix:** Those are shortened too.
- **Test:** `Threads.AWaitAsLibcxxMakesForAWideAtomicEndsEarly`.
- **Cost:** None.
