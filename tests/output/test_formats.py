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

    def test_netcdf_that_no_flush_can_save_refuses_checkpoints_unharmed_until_it_is_closed(self):
        model = self.build("model.c", """
            #include <netcdf.h>
            int main(int count, char** words) {
              fdsm_t* dsm;
              int file, axis, all[2];
              const int mode = count > 2 ? NC_DISKLESS | NC_PERSIST : NC_NETCDF4;
              CHECK(!fdsm_attach(NULL, &dsm) && !nc_create(words[1], mode, &file));
              CHECK(!nc_def_dim(file, "time", 2, &axis) && !nc_def_var(file, "x", NC_INT, 1, &axis, all));
              CHECK(!nc_enddef(file) && !nc_put_var1_int(file, 0, &(size_t){0}, &(int){1}));
              CHECK(fdsm_checkpoint(dsm, 1) == FDSM_INVALID && strstr(fdsm_last_error(), "; close "));
              CHECK(!nc_put_var1_int(file, 0, &(size_t){1}, &(int){2}) && !nc_close(file));
              CHECK(!nc_open(words[1], NC_NOWRITE, &file) && !fdsm_checkpoint(dsm, 1));
              CHECK(!nc_get_var_int(file, 0, all) && all[0] == 1 && all[1] == 2);
            }""", "-lnetcdf")
        self.job((*model, f"file://{self.folder}/store#mode=nczarr,file"))
        self.job((*model, "out.nc", "diskless"), "--fresh")

    def test_pnetcdf_is_synced_and_refused_while_it_has_requests(self):
        self.job(self.build("model.c", """
            #include <pnetcdf.h>
            int main(void) {
              fdsm_t* dsm;
              int file, axis, variable;
              char head[8];
              setenv("OMPI_MCA_ess_singleton_isolated", "1", 1);
              CHECK(!MPI_Init(NULL, NULL) && !fdsm_attach(NULL, &dsm));
              CHECK(!ncmpi_create(MPI_COMM_WORLD, "out.nc", 0, MPI_INFO_NULL, &file));
              CHECK(!ncmpi_def_dim(file, "time", NC_UNLIMITED, &axis));
              CHECK(!ncmpi_def_var(file, "x", NC_INT, 1, &axis, &variable) && !ncmpi_enddef(file));
              CHECK(!ncmpi_begin_indep_data(file));
              CHECK(!ncmpi_iput_var1_int(file, 0, &(MPI_Offset){4}, &axis, NULL));
              CHECK(fdsm_checkpoint(dsm, 1) == FDSM_INVALID && strstr(fdsm_last_error(), "ncmpi_wait_all"));
              CHECK(!ncmpi_wait(file, NC_REQ_ALL, NULL, NULL) && !fdsm_checkpoint(dsm, 1));
              CHECK(read(open("out.nc", O_RDONLY), head, 8) == 8 && head[7] == 5);
              return ncmpi_close(file) || fdsm_detach(dsm) || MPI_Finalize();
            }""", "-lpnetcdf", *flags_of("ompi-c")))


if __name__ == "__main__":
    unittest.main()
