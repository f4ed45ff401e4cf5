"""Each kind of NetCDF and HDF5 file is flushed, or the checkpoint is refused."""

import unittest

from models import ModelTest, flags_of, python


class Formats(ModelTest):
    def test_hdf5_files_in_several_parts_behind_a_virtual_dataset_or_held_by_an_attribute(self):
        self.job(python("""
            import h5py
            kinds = {"family%d": {"driver": "family", "memb_size": 1 << 20}, "split": {"driver": "split"},
                     "source": {}, "held": {}}
            if block.restore() == 0:
                files = {name: h5py.File(name, "w", **options) for name, options in kinds.items()}
                sets = {name: file.create_dataset("x", 9, "f8", chunks=1) for name, file in files.items()}
                files["source"].close()
                layout = h5py.VirtualLayout((9,), "f8")
                layout[:] = h5py.VirtualSource("source", "x", (9,))
                sets["source"] = h5py.File("virtual", "w").create_virtual_dataset("x", layout)
                for name in sets:
                    sets[name][3] = 42.0
                scalar = h5py.h5t.NATIVE_INT32, h5py.h5s.create(h5py.h5s.SCALAR)
                attribute = h5py.h5a.create(sets.pop("held").id, b"a", *scalar)
                del files
                block.checkpoint(1), die_once()
            for name, options in kinds.items():
                assert h5py.File(name, **options)["x"][3] == 42, name
            """))

    def test_the_definitions_of_a_thread_that_has_ended_or_is_idle_are_flushed(self):
        self.job(python("""
            import netCDF4
            from concurrent.futures import ThreadPoolExecutor
            if block.restore() == 0:
                kept = []
                for name in "ended", "idle":
                    kept += [file := netCDF4.Dataset(name, "w"), pool := ThreadPoolExecutor(1)]
                    pool.submit(file.createVariable, "grid", "i4").result()
                kept[1].shutdown(), block.checkpoint(1), die_once()
            for name in "ended", "idle":
                assert "grid" in netCDF4.Dataset(name).variables, name
            """))

    def test_a_zarr_store_refuses_checkpoints_unharmed_until_it_is_closed(self):
        model = self.build("model.c", """
            #include <netcdf.h>
            int main(int count, char** words) {
              fdsm_t* dsm;
              int file, axis, all[2];
              CHECK(!fdsm_attach(NULL, &dsm) && !nc_create(words[1], NC_NETCDF4, &file));
              CHECK(!nc_def_dim(file, "time", 2, &axis) && !nc_def_var(file, "x", NC_INT, 1, &axis, all));
              CHECK(!nc_enddef(file) && !nc_put_var1_int(file, 0, &(size_t){0}, &(int){1}));
              CHECK(fdsm_checkpoint(dsm, 1) == FDSM_INVALID && strstr(fdsm_last_error(), "; close "));
              CHECK(!nc_put_var1_int(file, 0, &(size_t){1}, &(int){2}) && !nc_close(file));
              CHECK(!nc_open(words[1], NC_NOWRITE, &file) && !fdsm_checkpoint(dsm, 1));
              CHECK(!nc_get_var_int(file, 0, all) && all[0] == 1 && all[1] == 2);
            }""", "-lnetcdf")
        self.job((*model, f"file://{self.folder}/store#mode=nczarr,file"))

    def test_a_diskless_netcdf_file_that_is_to_persist_bears_a_kill(self):
        self.job(python("""
            import netCDF4
            step = block.restore()
            new = {"mode": "w", "format": "NETCDF3_CLASSIC", "diskless": True, "persist": True}
            file = netCDF4.Dataset("out", **({"mode": "a"} if step else new))
            step or file.createVariable("x", "i4", file.createDimension("time"))
            count_to_six(step, lambda x: file["x"].__setitem__(int(x) - 1, int(x))), file.close()
            assert list(netCDF4.Dataset("out")["x"][:]) == [1, 2, 3, 4, 5, 6]
            """))

    def test_pnetcdfs_definitions_and_requests_are_saved_and_the_programs_own_calls_still_succeed(self):
        self.job(self.build("model.c", """
            #include <pnetcdf.h>
            static int records(void) {
              char head[8];
              return read(open("out.nc", O_RDONLY), head, 8) == 8 ? head[7] : -1;
            }
            int main(void) {
              fdsm_t* dsm;
              int file, axis, variable, requests[2], status = 1, values[] = {7, 8}, found[6];
              setenv("OMPI_MCA_ess_singleton_isolated", "1", 1);
              CHECK(!MPI_Init(NULL, NULL) && !fdsm_attach(NULL, &dsm));
              for (int alone = 0; alone < 2; alone++) {
                CHECK(!ncmpi_create(MPI_COMM_WORLD, "out.nc", 0, MPI_INFO_NULL, &file));
                CHECK(!ncmpi_def_dim(file, "time", NC_UNLIMITED, &axis));
                CHECK(!fdsm_checkpoint(dsm, 1) && records() == 0);
                CHECK(!ncmpi_def_var(file, "x", NC_INT, 1, &axis, &variable) && !ncmpi_enddef(file));
                CHECK(!alone || !ncmpi_begin_indep_data(file));
                CHECK(!ncmpi_iput_var1_int(file, 0, &(MPI_Offset){4}, &values[0], &requests[0]));
                CHECK(!fdsm_checkpoint(dsm, 2) && records() == 5);
                CHECK(!ncmpi_iput_var1_int(file, 0, &(MPI_Offset){5}, &values[1], &requests[1]));
                for (int i = 0; i < 2; i++)
                  CHECK(!(alone ? ncmpi_wait : ncmpi_wait_all)(file, 1, &requests[i], &status) && !status);
                CHECK(!(alone ? ncmpi_get_var_int : ncmpi_get_var_int_all)(file, 0, found));
                CHECK(found[4] == 7 && found[5] == 8 && !ncmpi_close(file));
              }
              return fdsm_detach(dsm) || MPI_Finalize();
            }""", "-lpnetcdf", *flags_of("ompi-c")))

    def test_shared_files_are_flushed_in_one_order_and_once_though_one_ranks_own_flush_fails(self):
        self.mpi_job(self.build("model.c", """
            #include <pnetcdf.h>
            static int make(MPI_Comm who, const char* name) {
              int file;
              return CHECK(!ncmpi_create(who, name, 0, MPI_INFO_NULL, &file) && !ncmpi_enddef(file)), file;
            }
            static int veto(void* dsm) { return fdsm_rank(dsm) == 0; }
            int main(void) {
              fdsm_t* dsm;
              CHECK(!MPI_Init(NULL, NULL) && !fdsm_attach(NULL, &dsm) && !fdsm_restore(dsm, NULL));
              const int first = fdsm_rank(dsm) == 0, own = first ? make(MPI_COMM_SELF, "own") : 0;
              const int one = make(MPI_COMM_WORLD, "one");
              CHECK(!first || !ncmpi_close(own));
              const int other = make(MPI_COMM_WORLD, "other");
              if (first) fputs("x", fopen("/dev/full", "w")), CHECK(fdsm_checkpoint(dsm, 1) == FDSM_INVALID);
              CHECK(!fdsm_checkpoint(dsm, 1) && !fdsm_before_checkpoint(dsm, veto, dsm));
              for (int step = 2; fdsm_step(dsm, step) != FDSM_INVALID; step++) usleep(10000);
              return ncmpi_close(one) || ncmpi_close(other) || fdsm_detach(dsm) || MPI_Finalize();
            }""", "-lpnetcdf", *flags_of("ompi-c")))


if __name__ == "__main__":
    unittest.main()
