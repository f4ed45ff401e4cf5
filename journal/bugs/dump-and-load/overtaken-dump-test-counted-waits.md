# The test of an overtaken dump failed on a busy machine

- **Found by:** A full test run beside other work: "it never wrote".
- **Cause:** The test's error. It stopped one dump after another, each at a later wait for its node. A dump whose answers are ready waits less often, and so ended before its stop.
- **Fix:** The dump is stopped at its second write. The assertions are the same.
- **Cost:** None. The product is unchanged.
