# Retired hosts left a busy cluster that still needed them

- **Found by:** The script for retired keepers, on a swamped machine, in 5 runs of 9.
- **How it showed:** Three retired hosts left while their seats were moving. The job then waited for them. Nothing was lost.
- **Cause:** Fifteen leases without a survey in which every shard served were taken to mean that the others had gone.
- **Fix:** A retired host stays while a working host answers, up to `--give-up-after` from the last such survey.
- **Test:** `launch.retired.needed`.
- **Cost:** None.
