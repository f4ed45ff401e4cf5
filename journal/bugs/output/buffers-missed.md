# The flush missed buffers of kept files

- **Found by:** Independent testers of kept files and of resource limits.
- **How it showed:** 10 or 20 of 40 lines were lost: with a C++ function given after its stream, after `gc.freeze()`, with a late `TextIOWrapper`, with `-static-libgfortran`, and with no descriptor free. A second restore doubled five lines.
- **Cause:** Bindings put their flush among the program's functions. Python searched only for new descriptors. A static runtime exported nothing. A failed look at /proc counted as nothing there. A restore ran no function.
- **Fix:** One order: functions, the streams of `fdsm_keep_stream`, runtimes. A restore does the same. Python searches each time, and walks from its roots when the frozen count has changed. The Fortran module links in what a flush needs. A failed look is a failure.
- **Other options:** A process's first restore still runs no function: the manual has let those use what is only opened afterwards. `gc.unfreeze()` cannot be undone without freezing newer objects too.
- **Test:** `output.buffers`.
- **Cost:** One more function in the C API. A checkpoint of Python with a kept file open lists all objects. Functions also run before a later restore.
