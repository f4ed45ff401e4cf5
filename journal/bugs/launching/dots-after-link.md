# `--dir` with `..` after a link named two folders

- **Found by:** An independent test of the operator's tools.
- **How it showed:** `run --fresh` erased a cluster that was not named, and `dump` with the same `--dir` gave an older result, all with
  status 0.
- **Cause:** The launcher removed `..` from the text of the path. Other commands left it to the kernel.
- **Fix:** The launcher follows a link before it goes up.
- **Test:** `launch.cluster`: `test_two_dots_after_a_link_*`.
- **Cost:** A cluster that 0.2.0 made through such a path must be named by the path that it has.
