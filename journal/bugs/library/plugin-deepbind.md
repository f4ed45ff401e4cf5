# A plugin loaded with `RTLD_DEEPBIND` bypassed the library

- **Found by:** an independent test of the library.
- **How it showed:** Four ranks hung on a mutex in the block.
- **Cause:** libc's own symbols were diverted only if the library had been loaded late.
- **Fix:** `fdsm_map` always diverts them.
- **Test:** `client_plugins`.
- **Cost:** A few milliseconds in the first `fdsm_map`.
