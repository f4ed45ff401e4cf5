# The flush did nothing for some NetCDF files, and spoilt a Zarr store

- **Found by:** Independent testers of kept files and of clients.
- **How it showed:** A diskless file lost 20 of 40 records to a kill, and so did one of PnetCDF. A Zarr store had 10 of 40 values with no fault.
- **Cause:** `nc_sync` writes nothing of a classic diskless file. After one, NetCDF 4.9.0 forgets writes to a Zarr chunk that it has cached. PnetCDF was not looked for.
- **Fix:** The gate of `nc_create` and `nc_open` drops `NC_DISKLESS | NC_PERSIST`. PnetCDF files are synced, after their definitions and requests have been ended. From then on each of the program's waits stands for all its requests, since PnetCDF gives their numbers out again. A checkpoint is refused for Zarr, and for the other two where no gate sees the calls.
- **Other options:** Emptying the Zarr cache after the sync was built, by `nc_set_var_chunk_cache`, and also tried with `nc_redef`. It still gave 10 of 40: NetCDF ignores a new size once the cache is in use.
- **Test:** `output.formats`, `test_a_zarr_*`, `test_a_diskless_*` and `test_pnetcdfs_*`.
- **Cost:** A diskless file that persists is as slow as a plain one. Single requests cannot be cancelled once a checkpoint has ended any. A Zarr store must be closed first, unless `FDSM_FLUSH=guarded`.
