# Piped input reached rank 0 twenty times more slowly than in 0.2.0

- **Found by:** A review of the launcher's latest changes against 0.2.0.
- **How it showed:** 35 to 110 MB/s, depending on the machine's load.
- **Cause:** The relay passed one page at a time, so that room in the pipe meant that the rank had read all.
- **Fix:** It passes up to 64 KiB, and sizes the pipe so that they fill it. It sleeps until the rank reads, and then looks, less and less often, until the pipe is empty.
- **Test:** `launch.input`, `test_a_long_input_comes_in_large_pieces`.
- **Cost:** On a busy machine `head -c 500M /dev/zero | fdsm run -n 1 -- dd of=/dev/null bs=64k` gave 78 MB/s before, 454 MB/s after, and 1.1 GB/s with 0.2.0, which replays nothing.
