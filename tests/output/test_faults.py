"""Each language and format against each fault. The output is that of a run without fdsm, or the job fails."""

import gzip
import sys
import unittest

from models import HERE, ModelTest, flags_of
from user import FDSM, SOURCE, run

# `model FAULT` takes 12 steps, with a checkpoint at every third. The fault comes at the eighth.
DRIVER = r"""
void open_output(int step), write_output(int step), close_output(void);
fdsm_t* dsm;
int main(int count, char** words) {
  uint64_t step = 0;
  if (count == 1) {
    for (open_output(0); step < 12;) write_output(++step);
    return close_output(), 0;
  }
  CHECK(fdsm_attach(NULL, &dsm) == 0);
  if (IS_KEPT) CHECK(fdsm_keep_file(dsm, "out") == 0), open_output(0);
  CHECK(fdsm_restore(dsm, &step) == 0);
  if (!IS_KEPT) open_output(step);
  while (step++ < 12) {
    const char* const fault = step == 8 && first_time() ? words[1] : "";
    if (!strcmp(fault, "full")) fill_disk(1);
    write_output(step);
    if (!strcmp(fault, "kill")) raise(SIGKILL);
    if (!strcmp(fault, "pause")) kill(own_node(), SIGSTOP), pause();
    if (!strcmp(fault, "stop")) CHECK(system(words[2]) == 0);
    while (!strcmp(fault, "stop")) CHECK(fdsm_step(dsm, step) == 0), usleep(1000);
    if (step % 3 == 0 && fdsm_checkpoint(dsm, step) != 0)
      fill_disk(0), CHECK(fdsm_checkpoint(dsm, step) == 0);
  }
  close_output();
  CHECK(fdsm_detach(dsm) == 0);
}
"""
PYTHON_DRIVER = """
import contextlib, fdsm, gzip, os, pathlib, resource, signal, sys
def fill_disk(is_full):
    resource.setrlimit(resource.RLIMIT_FSIZE, (0 if is_full else -1, -1))
def write(step):
    print(*range(step * 500), file=out)
out = %s
if len(sys.argv) == 1:
    with out:
        sys.exit(any(map(write, range(1, 13))))
with fdsm.attach() as block, out:
    block.keep_file("out")
    for step in range(block.restore() + 1, 13):
        fault = step == 8 and not os.path.exists("died") and open("died", "w") and sys.argv[1]
        if fault == "full":
            fill_disk(True)
        with contextlib.suppress(OSError):
            write(step)
        if fault == "kill":
            os.kill(os.getpid(), signal.SIGKILL)
        if fault == "pause":
            os.kill(int(pathlib.Path(os.environ["FDSM_SOCKET"]).with_name("pid").read_text()), signal.SIGSTOP)
            signal.pause()
        if fault == "stop":
            os.system(sys.argv[2])
        while fault == "stop":
            block.step(step)
        try:
            step %% 3 or block.checkpoint(step)
        except (OSError, fdsm.Invalid):
            fill_disk(False), block.checkpoint(step)
"""
FORTRAN = """
    subroutine open_output() bind(c)
      open (10, file='out', {})
    end subroutine
    subroutine write_output(step) bind(c)
      integer, value :: step
      integer :: i, place
      {}
    end subroutine
    subroutine close_output() bind(c)
      close (10)
    end subroutine
    """


class Table(ModelTest):
    def model(self, name, source, *flags, kept=True):
        (self.folder / "driver.c").write_text(DRIVER)
        options = f"-DIS_KEPT={kept:d}", f"-I{SOURCE}/include", "-include", HERE / "model.h"
        run("cc", "-c", "driver.c", *options, cwd=self.folder)
        return self.build(name, source, "driver.o", *flags)

    def check_each_fault(self, model, read=lambda path: path.read_bytes(), on_full_disk="out lacks output"):
        run(*model, cwd=self.folder)
        expected = read(self.folder / "out")
        for fault in "none", "kill", "pause", "full", "stop":
            with self.subTest(fault):
                self.remove("out", "died")
                command = *model, fault, f"'{FDSM}' stop --dir {fault} >/dev/null 2>&1 &"
                status = {"stop": 75, "full": 3 if len(model) == 1 else 1}.get(fault, 0)
                status *= fault != "full" or bool(on_full_disk)
                output = self.job(command, folder=fault, status=status)
                if fault == "full":
                    self.assertIn(on_full_disk, output)
                if status != 0:
                    self.job(command, "--continue", folder=fault)
                self.assertTrue(read(self.folder / "out") == expected, output)


def unzipped(path):
    return gzip.decompress(path.read_bytes())


class C(Table):
    def test_file(self):
        self.check_each_fault(self.model("model.c", r"""
            static FILE* out;
            void open_output(int step) { out = fopen("out", "a"); }
            void write_output(int step) { fprintf(out, "%*d\n", 500 * step, step); }
            void close_output(void) {}
            """))

    def test_cxx_stream_whose_failure_the_program_clears(self):
        self.check_each_fault(self.model("model.cpp", r"""
            #include <fstream>
            static std::ofstream out;
            extern "C" {
            extern fdsm_t* dsm;
            void open_output(int) {
              out.open("out", std::ios::app);
              fdsm_before_checkpoint(dsm, [](void*) { return out.clear(), out.flush() ? 0 : 1; }, nullptr);
            }
            void write_output(int step) { out << std::string(1500 * step, 'a' + step) << step; }
            void close_output() {}
            }"""))

    def test_gzip_whose_flush_leaves_a_member_open(self):
        self.check_each_fault(self.model("model.c", r"""
            #include <zlib.h>
            extern fdsm_t* dsm;
            static gzFile out;
            static int flush(void* none) { return gzclearerr(out), gzflush(out, Z_SYNC_FLUSH); }
            void open_output(int step) { out = gzopen("out", "a"), fdsm_before_checkpoint(dsm, flush, NULL); }
            void write_output(int step) {
              for (int i = 0; i < 9000 * step; i++) gzprintf(out, "%d\n", i * step);
            }
            void close_output(void) { gzclose(out); }
            """, "-lz"), unzipped)


class Fortran(Table):
    def check(self, how, write, *flags):
        self.check_each_fault(self.model("model.f90", FORTRAN.format(how, write), *flags))

    def test_formatted(self):
        self.check("position='append'", "write (10, '(i0)') (i * step, i = 1, 2000)")

    def test_unformatted(self):
        self.check("position='append', form='unformatted'", "write (10) [(i * step, i = 1, 9000 * step)]")

    def test_direct(self):
        self.check("access='direct', recl=160000", "write (10, rec=step) spread(step, 1, 40000)")

    def test_stream_that_asks_where_it_is(self):
        write = "inquire (10, pos=place, size=i); write (10) place, i, spread(step, 1, 40000)"
        self.check("position='append', access='stream'", write)


class Python(Table):
    def test_text(self):
        self.check_each_fault((sys.executable, "-c", PYTHON_DRIVER % "open('out', 'a')"))

    def test_gzip(self):
        self.check_each_fault((sys.executable, "-c", PYTHON_DRIVER % "gzip.open('out', 'at')"), unzipped)


class Formats(Table):
    NETCDF = r"""
        #include <netcdf.h>
        static int file, axis, variable;
        void open_output(int step) {
          if (step != 0) return CHECK(nc_open("out", NC_WRITE, &file) == 0);
          CHECK(nc_create("out", FORMAT, &file) == 0 && nc_def_dim(file, "time", NC_UNLIMITED, &axis) == 0);
          CHECK(nc_def_var(file, "x", NC_INT, 1, &axis, &variable) == 0 && nc_enddef(file) == 0);
        }
        void write_output(int step) { CHECK(nc_put_var1_int(file, 0, &(size_t){step - 1}, &step) == 0); }
        void close_output(void) { CHECK(nc_close(file) == 0); }
        """
    READER = r"""
        #include <netcdf.h>
        int main(void) {
          int file, all[12] = {0};
          CHECK(nc_open("out", NC_NOWRITE, &file) == 0 && nc_get_var_int(file, 0, all) == 0);
          for (int i = 0; i < 12; i++) printf("%d ", all[i]);
        }"""

    def check(self, source, *flags):
        reader = self.build("reader.c", self.READER, "-lnetcdf")
        model = self.model("model.c", source, *flags, kept=False)
        self.check_each_fault(model, lambda _: run(*reader, cwd=self.folder), on_full_disk="")

    def test_classic_netcdf(self):
        self.check(self.NETCDF, "-DFORMAT=NC_64BIT_OFFSET", "-lnetcdf")

    def test_netcdf_4(self):
        self.check(self.NETCDF, "-DFORMAT=NC_NETCDF4", "-lnetcdf")

    def test_latest_hdf5(self):
        self.check(r"""
            #include <hdf5.h>
            static hid_t file, set;
            void open_output(int step) {
              const hid_t how = H5Pcreate(H5P_FILE_ACCESS), row = H5Screate_simple(1, &(hsize_t){12}, NULL);
              H5Pset_libver_bounds(how, H5F_LIBVER_LATEST, H5F_LIBVER_LATEST);
              file = step ? H5Fopen("out", H5F_ACC_RDWR, 0) : H5Fcreate("out", H5F_ACC_TRUNC, 0, how);
              set = step ? H5Dopen2(file, "x", 0) : H5Dcreate2(file, "x", H5T_NATIVE_INT, row, 0, 0, 0);
            }
            void write_output(int step) {
              int all[12];
              CHECK(H5Dread(set, H5T_NATIVE_INT, 0, 0, 0, all) == 0), all[step - 1] = step;
              CHECK(H5Dwrite(set, H5T_NATIVE_INT, 0, 0, 0, all) == 0);
            }
            void close_output(void) { CHECK(H5Dclose(set) == 0 && H5Fclose(file) == 0); }
            """, *flags_of("hdf5-serial"))


if __name__ == "__main__":
    unittest.main()
