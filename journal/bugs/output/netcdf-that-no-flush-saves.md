# The flush did nothing for some NetCDF files, and spoilt a Zarr store

- **Found by:** Independent testers of kept files and of clients.
- **How it showed:** A diskless file lost 20 of 40 records to a kill, and so did one of PnetCDF. A Zarr store had 10 of 40 values with no fault.
- **Cause:** `nc_sync` writes nothing of a classic diskless file. After one, NetCDF 4.9.0 forgets writes to a Zarr chunk that it has cached. PnetCDF was not looked for.
- **Fix:** PnetCDF files are synced. A checkpoint is refused for the other two, and for PnetCDF requests under way.
- **Other options:** Emptying the Zarr cache after the sync was built, by `nc_set_var_chunk_cache`, and also tried with `nc_redef`. It still gave 10 of 40: NetCDF ignores a new size once the cache is in use. A diskless file gives up its bytes only to a close. Waiting for PnetCDF's requests would void the program's own handles.
- **Test:** `output.formats`, `test_netcdf_that_*` and `test_pnetcdf_*`.
- **Cost:** Such programs must close the file or wait for their requests first, or set `FDSM_FLUSH=guarded`.
