# Bits changed under an upgraded libm, or under OpenBLAS on another host

- **Found by:** The project's own list of limits.
- **How it showed:** A job went on after its libm had been upgraded, or where OpenBLAS takes another kernel or finds fewer cores, and gave 0 with other bits.
- **Cause:** Only the job's own files and libm's choice by processor were compared.
- **Fix:** Ranks compare what those libraries do (`client/numerics.cpp`). For libm that is its results for 1,024 arguments of each inexact function that the program or its linked libraries call. For OpenBLAS it is the name of its kernel. A host with too few cores for a BLAS's threads counts as one that differs.
- **What lost:** libm's build id would end a job at every security update, which changes no result. All of `cpuid` would part hosts on which `OPENBLAS_CORETYPE` has made the kernels the same.
- **Not mended:** A sample can miss a change to very few arguments. MKL's choice of code is not asked, and its limit on threads is taken from its manual and was not tried.
- **Test:** `launch.numerics`, with a stand-in for OpenBLAS. The same cases were tried with OpenBLAS 0.3.21.
- **Cost:** About 1,000 calls for each such function, once in each process. A job that loads OpenBLAS, as NumPy's wheels do, keeps to hosts with one kernel unless `OPENBLAS_CORETYPE` is set.
