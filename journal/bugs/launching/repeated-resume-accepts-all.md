# A relaunch, a requeue or a boot repeated the user's `--resume`

- **Found by:** A tester of the operator's tools, for `join --launcher`. The same mistake was then found in a requeue, in a systemd unit and with `--accept-loss`.
- **How it showed:** A job that had begun with `--resume` went on with a program that was rebuilt later, and gave 0.
- **Cause:** The option waived every comparison, whoever gave it.
- **Fix:** The record says that the job was begun by leave. A start that only repeats the word then has none (`has_leave` in `order.cpp`).
- **Test:** `launch.builds`, and `launch.same_job`, which draws whether the first start has `--resume`.
- **Cost:** A unit with `--resume` takes a new program only after a start by hand.
