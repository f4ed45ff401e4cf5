# `fdsm run` ignored `$FDSM_DIR`

**Found by** an independent test of the operator's tools.

**How it showed.** With the variable set, `load`, `run` and `dump` gave the input back, with status 0: the job had run on a temporary block.

**Cause.** `run` declares its own `--dir`, which is optional, and left the variable out.

**Fix.** It reads it. `fdsm bench` hides it from the `run` that it starts, since its workloads overwrite the block.

**Test.** `test_run_uses_the_folder*` of `launch.stopping`.

**Cost.** None.
