# A restart lost the lines of a C++ stream of libc++ or a static libstdc++

- **Found by:** It was a known issue.
- **How it showed:** Lines from before the checkpoint were missing, with status 0.
- **Cause:** Such a buffer's calls pass no gate, so no list had it.
- **Fix:** Every buffer gets its file from `fopen`, and keeps its own address in a register that the call must preserve. Within a job the library notes those six registers. The next flush takes one for a buffer only if it holds that very `FILE` in the ABI's place, and has the type of a `basic_filebuf`. It is checked so again before each flush.
- **Other options:** `--wrap` needs an archive in every link line, and would miss a bare `-lfdsm` and libc++.
- **Still open:** A buffer that has been moved, one of a derived class, and any outside a job. A refusal of a moved one would end programs that flush each line.
- **Test:** `output.unkept`, for libstdc++. libc++ 19 was tried by hand, since CI lacks it.
- **Cost:** Up to 24 reads by `process_vm_readv` at the first checkpoint after an `fopen` for writing, for each `FILE` address.
