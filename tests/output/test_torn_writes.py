"""NetCDF and HDF5 files bear a kill in the middle of a write, and checkpoints sync them."""

import os
import sys
import unittest

from models import ModelTest, flags_of, python
from user import cluster, run, socket_of

# With $TEAR, the process dies before the nth change of a file in out/. It lists the syncs in any case.
SHIM = r"""
    #define _GNU_SOURCE
    #include <signal.h>
    #include <stdio.h>
    #include <stdlib.h>
    #include <string.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    static const char* name_of(int file) {
      static __thread char path[4096];
      char link[40];
      sprintf(link, "/proc/self/fd/%d", file), memset(path, 0, sizeof path);
      return readlink(link, path, sizeof path - 1) > 0 ? strstr(path, "/out/") : NULL;
    }
    static int is_output(int file) { return name_of(file) && name_of(file)[5] != '.'; }
    static long change(long call, int file, long a, long b, long c) {
      static int count;
      if (getenv("TEAR") && is_output(file) && ++count == atoi(getenv("TEAR"))) raise(SIGKILL);
      return syscall(call, file, a, b, c);
    }
    ssize_t write(int file, const void* data, size_t bytes) {
      return change(SYS_write, file, (long)data, bytes, 0);
    }
    ssize_t pwrite(int file, const void* data, size_t bytes, off_t at) {
      return change(SYS_pwrite64, file, (long)data, bytes, at);
    }
    ssize_t pwritev(int file, const void* list, int count, off_t at) {
      return change(SYS_pwritev, file, (long)list, count, at);
    }
    int fsync(int file) { return dprintf(2, "synced a name\n"), syscall(SYS_fsync, file); }
    int fdatasync(int file) {
      if (name_of(file)) dprintf(2, "synced %s\n", name_of(file));
      if (is_output(file) && getenv("STAYS_IN_SYNC")) dprintf(atoi(getenv("STAYS_IN_SYNC")), "."), pause();
      if (is_output(file) && getenv("DIES_IN_SYNC")) raise(SIGKILL);
      return is_output(file) && getenv("BAD_DISK") ? syscall(SYS_fdatasync, -1) : 0;
    }"""


class TornWrites(ModelTest):
    def setUp(self):
        super().setUp()
        (self.folder / "out").mkdir()
        (self.folder / "shim.c").write_text(SHIM)
        run("cc", "-shared", "-fPIC", "shim.c", "-o", "shim.so", cwd=self.folder)

    def model(self, code, *options, **how):
        return self.job(("env", "LD_PRELOAD=./shim.so", *python(code)), *options, **how)

    def tear_step_two(self, writes, code):
        """`take(step)` is torn in one attempt for each number, and `check()` comes last."""
        output = self.model(code + f"""
            first, tears = block.restore(), {writes}[int(os.environ["FDSM_ATTEMPT"]) - 1:]
            for step in range(first + 1, 3):
                if step == 2 and tears:
                    os.environ["TEAR"] = str(tears[0])
                take(step), block.checkpoint(step)
            check()
            """)
        self.assertIn(f"{len(writes)} restart", output)
        self.assertEqual(list(self.folder.glob("out/.*")), [])

    def test_hdf5_files_of_each_format_even_if_the_kill_comes_as_one_is_mended(self):
        self.tear_step_two((42, 1, 25, 46, 39), """
            import h5py
            kinds = {"out/old": {}, "out/new": {"libver": "latest"}, "out/split": {"driver": "split"}}
            files = []
            def take(step):
                files[:] = files or [h5py.File(name, "r+" if step > 1 else "w", **kinds[name])
                                     for name in kinds]
                for n in range(12):
                    for file in files:
                        file[f"{n}-{step}"] = [n, step]
            def check():
                for file in files:
                    found = {name: list(file[name]) for name in file}
                    assert found == {f"{n}-{step}": [n, step] for n in range(12) for step in (1, 2)}
            """)

    def test_an_hdf5_file_that_the_next_attempt_leaves_for_a_new_one(self):
        self.tear_step_two((15,), """
            import h5py, subprocess
            file = h5py.File("out/" + os.environ["FDSM_ATTEMPT"], "w")
            def take(step):
                file.update({f"{n}-{step}": [n] for n in range(12)})
            def check():
                reader = "import h5py; assert sum(x[0] for x in h5py.File('out/1').values()) == 66"
                subprocess.run([sys.executable, "-c", reader], check=True)
            """)

    def test_a_classic_netcdf_file_whose_data_moves_for_a_longer_header(self):
        self.tear_step_two((30, 40), """
            import netCDF4, numpy
            def take(step):
                with netCDF4.Dataset("out/x", "wa"[step - 1], format="NETCDF3_CLASSIC") as file:
                    if step == 1:
                        file.createVariable("x", "i4", file.createDimension("x", 99999))[:] = range(99999)
                    file.history = "step " * step * 100
            def check():
                assert numpy.array_equal(netCDF4.Dataset("out/x")["x"][:], range(99999))
            """)

    def test_an_hdf5_file_that_mpi_ranks_share(self):
        model = self.build("model.c", """
            #include <hdf5.h>
            int main(void) {
              fdsm_t* dsm;
              uint64_t step;
              CHECK(!MPI_Init(NULL, NULL) && !fdsm_attach(NULL, &dsm) && !fdsm_restore(dsm, &step));
              const int attempt = atoi(getenv("FDSM_ATTEMPT"));
              const hid_t how = H5Pcreate(H5P_FILE_ACCESS), row = H5Screate_simple(1, &(hsize_t){9999}, NULL);
              H5Pset_fapl_mpio(how, MPI_COMM_WORLD, MPI_INFO_NULL);
              H5Pset_coll_metadata_write(how, attempt == 2);
              const hid_t file = step ? H5Fopen("out/x", H5F_ACC_RDWR, how) : H5Fcreate("out/x", 0, 0, how);
              for (int n = 40 * step, cells[9999] = {0}; n < 160; n++) {
                char name[9];
                sprintf(name, "%d", n * 7 % 80), cells[9] = n;
                if (n == 40 && attempt < 3) setenv("TEAR", attempt == 1 ? "55" : "42", 1);
                const hid_t set = n < 80 ? H5Dcreate2(file, name, H5T_NATIVE_INT, row, 0, 0, 0)
                                         : H5Dopen2(file, name, 0);
                if (n < 80) CHECK(!H5Dwrite(set, H5T_NATIVE_INT, 0, 0, 0, cells));
                CHECK(!H5Dread(set, H5T_NATIVE_INT, 0, 0, 0, cells) && cells[9] == n % 80 && !H5Dclose(set));
                if (n == 39 || n == 79) CHECK(!fdsm_checkpoint(dsm, ++step));
              }
              return H5Fclose(file) || fdsm_detach(dsm) || MPI_Finalize();
            }""", *flags_of("hdf5-openmpi"))
        self.assertEqual(self.mpi_job(("env", "LD_PRELOAD=./shim.so", *model)).count("is started again"), 2)
        self.assertEqual(list(self.folder.glob("out/.*")), [])

    def test_a_shared_file_is_not_copied_whole_nor_is_one_that_has_replaced_it_spoilt(self):
        model = self.build("model.c", """
            #include <hdf5.h>
            int main(int count, char** words) {
              static int cells[1 << 19];
              fdsm_t* dsm;
              uint64_t step;
              CHECK(!MPI_Init(NULL, NULL) && !fdsm_attach(NULL, &dsm) && !fdsm_restore(dsm, &step));
              const hid_t how = H5Pcreate(H5P_FILE_ACCESS), row = H5Screate_simple(1, &(hsize_t){1 << 19}, 0);
              H5Pset_fapl_mpio(how, MPI_COMM_SELF, MPI_INFO_NULL), H5Pset_coll_metadata_write(how, 1);
              if (fdsm_rank(dsm) != 0) {
                CHECK(step || (!fdsm_checkpoint(dsm, 1) && pause()));
              } else if (step == 0) {
                const hid_t file = H5Fcreate("out/x", 0, 0, how);
                for (char name[] = "a";; ++*name) {
                  const hid_t set = H5Dcreate2(file, name, H5T_NATIVE_INT, row, 0, 0, 0);
                  H5Dwrite(set, H5T_NATIVE_INT, 0, 0, 0, cells);
                  if (*name == 'b') CHECK(!fdsm_checkpoint(dsm, 1));
                  if (*name == 'c') setenv("TEAR", "1", 1), H5Fflush(file, H5F_SCOPE_LOCAL), abort();
                }
              } else {
                CHECK(!system("test $(wc -c < out/.x.fdsm-undo) -lt 500000 && cp other out/x"));
                CHECK(!H5Fclose(H5Fopen("out/x", H5F_ACC_RDONLY, how)) && !system("cmp other out/x"));
              }
              return fdsm_detach(dsm) || MPI_Finalize();
            }""", *flags_of("hdf5-openmpi"))
        run(sys.executable, "-c", "import h5py; h5py.File('other', 'w')['x'] = range(10**6)", cwd=self.folder)
        self.assertIn("are not undone", self.mpi_job(("env", "LD_PRELOAD=./shim.so", *model)))

    def test_what_the_program_has_flushed_or_has_left_as_it_succeeded_stays(self):
        code = """
            import h5py
            block.restore(); file = h5py.File("out/x", "a")
            if "flushed" not in file:
                assert not os.path.exists("died")
                file["flushed"] = [0] * 99999; file.flush(), die_once()
            print("found", file["flushed"][-1], flush=True)
            file["flushed"][:] = [7] * 99999; block.close(), os._exit(0)
            """
        self.assertIn("found 0", self.model(code))
        self.assertIn("found 7", self.model(code, "--fresh"))

    def test_no_undo_file_outlasts_a_close_or_a_checkpoint_in_a_folder_that_was_renamed(self):
        self.model("""
            import h5py
            def write(name):
                os.mkdir("new"); file = h5py.File("new/x", "w"); file["saved"] = [7] * 99999
                return os.rename("new", "out/" + name), file
            if block.restore() == 0:
                write("closed")[1].close(), (still_open := write("open"))
                if os.fork() == 0:
                    file = write("workers")[1]; file.flush(); file["saved"][:] = 8
                    os.rename("out/workers", "out/later"), os._exit(1)
                os.wait(), block.checkpoint(1), die_once()
            found = [h5py.File(f"out/{name}/x", "a")["saved"][50000] for name in ("closed", "open", "later")]
            assert found == [7, 7, 8], found
            """)

    def test_a_file_that_has_been_replaced_since_the_kill_is_left_alone(self):
        code = """
            import h5py
            block.restore(); file = h5py.File("out/x", "a"); print(list(file))
            file.require_group("saved"), block.checkpoint(1)
            file["undone"] = [0] * 99999; die_once()
            """
        self.model(code, "--max-restarts", 0, status=137)
        run(sys.executable, "-c", "import h5py; h5py.File('out/x', 'w')['other'] = 1", cwd=self.folder)
        self.assertIn("['other']", self.model(code, "--continue"))

    def test_a_file_whose_mark_has_been_cleared_since_the_kill_is_still_mended(self):
        code = """
            import h5py
            step = block.restore(); file = h5py.File("out/x", "a", libver="latest")
            cells = file.require_dataset("x", 99999, int, data=range(99999))
            assert cells[50000] == 50000
            block.checkpoint(1), print("length", os.path.getsize("out/x"), flush=True)
            cells[:] = file[f"undone{step}"] = [0] * 99999; die_once()
            """
        length = self.model(code, "--max-restarts", 0, status=137).split("length ")[1].split()[0]
        # As h5clear leaves it, but for the mark itself.
        os.truncate(self.folder / "out/x", int(length))
        run("touch", "-d", "next hour", self.folder / "out/x")
        self.model(code, "--continue")

    def test_what_a_worker_has_written_before_the_checkpoint_stays(self):
        self.model("""
            import h5py, signal
            if block.restore() == 0:
                h5py.File("out/x", "w")["x"] = [0]
                if os.fork() == 0:
                    cells = h5py.File("out/x", "a")["x"]
                    cells[0] = 7; cells.flush(), os.kill(os.getpid(), signal.SIGSTOP)
                os.waitpid(-1, os.WUNTRACED), block.checkpoint(1), die_once()
            assert h5py.File("out/x", "a")["x"][0] == 7
            """)

    def test_what_a_driver_has_written_before_its_programs_checkpoint_stays(self):
        self.model("""
            import h5py, subprocess
            step = block.restore(); block.close()
            if step == 0:
                h5py.File("out/x", "w")["x"] = [0]
                cells = h5py.File("out/x", "a")["x"]
                cells[0] = 7; cells.flush()
                saver = "import fdsm; b = fdsm.attach(); b.restore(), b.checkpoint(1), b.close()"
                subprocess.run([sys.executable, "-c", saver], check=True), os.kill(os.getpid(), 9)
            assert h5py.File("out/x", "a")["x"][0] == 7
            """)

    def test_a_workers_hdf5_file_bears_a_kill_in_any_call(self):
        output = self.job(python("""
            import h5py
            if block.restore() == 0:
                h5py.File("out/x", "w")["saved"] = [7] * 99999; block.checkpoint(1)
                if os.fork() == 0:
                    file = h5py.File("out/x", "a")
                    del file["saved"]
                    file["in its place"] = [8] * 99999; os.kill(os.getpid(), 9)
                os.wait(), die_once()
            print("it has", h5py.File("out/x", "a")["saved"][50000])
            """))
        self.assertIn("it has 7", output)

    def test_no_checkpoint_follows_a_workers_kill_until_its_file_is_mended(self):
        code = """
            import h5py
            if block.restore() == 0:
                h5py.File("out/x", "w")["saved"] = [7] * 99999; block.checkpoint(1)
                if os.fork() == 0:
                    file = h5py.File("out/x", "a"); del file["saved"]
                    file["in its place"] = [8] * 99999; os.kill(os.getpid(), 9)
                os.wait()
                try:
                    block.checkpoint(2)
                except fdsm.Invalid as refusal:
                    print(refusal, flush=True)
                NEXT, die_once()
            print("it has", h5py.File("out/x", "a")["saved"][50000], "at step", block.restore())
            """
        for following, step in ("None", 1), ("h5py.File('out/x', 'a').close(), block.checkpoint(2)", 2):
            self.remove("died")
            output = self.job(python(code.replace("NEXT", following)), "--fresh")
            self.assertIn("out/x open and changed", output)
            self.assertIn(f"it has 7 at step {step}", output)

    def test_a_ranks_hdf5_file_does_not_go_back_past_another_programs_checkpoint(self):
        output = self.job(python("""
            import h5py, subprocess
            if block.restore() == 0:
                h5py.File("out/x", "w")["x"] = [0]; block.checkpoint(1), block.close()
                cells = h5py.File("out/x", "a")["x"]
                cells[0] = 7; cells.flush()
                saver = "import fdsm; b = fdsm.attach(); b.restore(), b.checkpoint(2), b.close()"
                subprocess.run([sys.executable, "-c", saver], check=True), os.kill(os.getpid(), 9)
            print("it has", h5py.File("out/x", "a")["x"][0])
            """))
        self.assertIn("it has 7", output)

    def test_a_servers_open_file_goes_back_to_the_checkpoint_whenever_rank_0_has_come_to_that(self):
        code = """
            import subprocess
            SERVER = '''if 1:
                import fdsm, h5py
                while True:
                    exec(open("order").read()); open("done", "w").close()'''
            def order(text):
                append("order", text), open("done").read()
            if block.restore() == 0:
                if block.rank == 0:
                    subprocess.Popen([sys.executable, "-c", SERVER])
                    order("h5py.File('out/x', 'w')['x'] = [0] * 99999; file = h5py.File('out/x', 'a')")
                    order(EARLY), block.barrier()
                    block.set_timeout(0.2)
                    try:
                        block.checkpoint(1)
                    except fdsm.Unknown:
                        block.set_timeout(None); open("come", "w").close()
                else:
                    block.barrier(), open("come").read(), order("file['x'][:] = [7] * 99999")
                block.checkpoint(1)
                if block.rank == 0:
                    order("del file['x']; file['in its place'] = [8] * 99999")
                die_once()
            import h5py
            assert block.rank or set(h5py.File("out/x", "a")["x"][:]) == {7}
            """
        for name in "order", "done", "come":
            os.mkfifo(self.folder / name)
        for early in "file['x'][0] = 1", "pass":
            self.remove("died")
            self.assertIn("1 restart", self.model(code.replace("EARLY", repr(early)), "--fresh", ranks=2))

    def test_what_a_worker_has_written_stays_if_its_rank_ends_it_and_succeeds(self):
        self.model("""
            import h5py
            block.restore(); h5py.File("out/x", "w")["x"] = [0]
            if os.fork() == 0:
                file = h5py.File("out/x", "a"); file["x"][0] = 7; os.kill(os.getpid(), 9)
            os.wait()
            """)
        self.model("import h5py; assert h5py.File('out/x', 'a')['x'][0] == 7", "--fresh")

    def test_a_shared_file_goes_back_to_another_programs_checkpoint(self):
        model = self.build("model.c", """
            #include <hdf5.h>
            int main(int count, char** words) {
              fdsm_t* dsm;
              uint64_t step;
              CHECK((count > 1 || !MPI_Init(NULL, NULL)) && !fdsm_attach(NULL, &dsm));
              if (count > 1) return fdsm_checkpoint(dsm, 2) || fdsm_detach(dsm);
              CHECK(!fdsm_restore(dsm, &step));
              const hid_t how = H5Pcreate(H5P_FILE_ACCESS), one = H5Screate(H5S_SCALAR);
              H5Pset_fapl_mpio(how, MPI_COMM_WORLD, MPI_INFO_NULL);
              const hid_t file = step ? H5Fopen("out/x", H5F_ACC_RDWR, how) : H5Fcreate("out/x", 0, 0, how);
              const hid_t set = step ? H5Dopen2(file, "x", 0)
                                     : H5Dcreate2(file, "x", H5T_NATIVE_INT, one, 0, 0, 0);
              int cell = 6;
              for (; step == 0; cell++) {
                CHECK(!H5Dwrite(set, H5T_NATIVE_INT, 0, 0, 0, &cell));
                if (cell == 8) raise(SIGKILL);
                CHECK(cell == 6 ? !fdsm_checkpoint(dsm, 1) : !system("./model saves"));
              }
              CHECK(!H5Dread(set, H5T_NATIVE_INT, 0, 0, 0, &cell) && step == 2 && cell == 7);
              return H5Dclose(set) || H5Fclose(file) || fdsm_detach(dsm) || MPI_Finalize();
            }""", *flags_of("hdf5-openmpi"))
        self.mpi_job(model)

    def test_a_new_shared_file_gets_nothing_from_the_undo_file_of_one_that_was_removed(self):
        model = self.build("model.c", """
            #include <hdf5.h>
            int main(void) {
              fdsm_t* dsm;
              CHECK(!MPI_Init(NULL, NULL) && !fdsm_attach(NULL, &dsm));
              const int attempt = atoi(getenv("FDSM_ATTEMPT"));
              if (attempt == 2) unlink("out/x");
              CHECK(!fdsm_restore(dsm, NULL));
              const hid_t how = H5Pcreate(H5P_FILE_ACCESS), one = H5Screate(H5S_SCALAR);
              const hid_t type = H5T_NATIVE_INT;
              H5Pset_fapl_mpio(how, MPI_COMM_WORLD, MPI_INFO_NULL);
              int cell = 0;
              if (attempt < 3) {
                const hid_t set = H5Dcreate2(H5Fcreate("out/x", 0, 0, how), "x", type, one, 0, 0, 0);
                CHECK(!H5Dwrite(set, type, 0, 0, 0, &attempt) && !fdsm_checkpoint(dsm, attempt));
                H5Dwrite(set, type, 0, 0, 0, &cell), raise(SIGKILL);
              }
              const hid_t file = H5Fopen("out/x", H5F_ACC_RDWR, how), set = H5Dopen2(file, "x", 0);
              CHECK(!H5Dread(set, type, 0, 0, 0, &cell) && cell == 2);
              return H5Dclose(set) || H5Fclose(file) || fdsm_detach(dsm) || MPI_Finalize();
            }""", *flags_of("hdf5-openmpi"))
        self.mpi_job(model)

    def test_a_close_does_not_go_back_to_between_a_compressed_chunk_and_its_index(self):
        code = """
            import h5py, numpy
            def add(row):
                with h5py.File("out/x", "r+" if row else "w") as file:
                    rows = file.require_dataset("x", (9, 99), float, chunks=(9, 99), compression="gzip")
                    rows[row] = numpy.sin(numpy.arange(99) + row)
            if block.restore() == 0:
                add(0), add(1), block.checkpoint(1)
                if os.fork() == 0:
                    os.environ["DIES_IN_SYNC"] = "1"; add(2), os._exit(0)
                assert os.wait()[1] == 9
                os.kill(os.getpid(), 9)
            assert h5py.File("out/x", "a")["x"][1, 0] == numpy.sin(1)
            """
        self.model(code)
        with cluster(self.folder / "alone", 5):
            alone = "env", "LD_PRELOAD=./shim.so", f"FDSM_SOCKET={socket_of(self.folder / 'alone')}"
            run("sh", "-c", '"$@"; test $? = 137 && "$@"', "sh", *alone, *python(code), cwd=self.folder)

    def test_outside_a_job_a_file_goes_back_to_its_writers_checkpoint_unless_another_has_come(self):
        model = python("""
            import h5py, subprocess
            step = block.restore(); block.checkpoint(step); file = h5py.File("out/x", "a")
            print(file.require_dataset("x", 99999, int, data=[1] * 99999)[0], flush=True)
            block.checkpoint(step + 1); file["x"][:] = [step + 2] * 99999
            if step == 1:
                subprocess.run([sys.executable, "-c", "import fdsm; fdsm.attach().checkpoint(9)"], check=True)
            os._exit(1)
            """)
        with cluster(self.folder / "c", 5):
            alone = "env", f"FDSM_SOCKET={socket_of(self.folder / 'c')}", *model
            seen = run("sh", "-c", '"$@"; "$@"; ! "$@"', "sh", *alone, cwd=self.folder)
        self.assertEqual([line for line in seen.splitlines() if line.isdigit()], ["1", "1", "3"], seen)

    def test_outside_a_job_a_second_opening_undoes_nothing_of_a_writer_that_is_short_of_descriptors(self):
        model = python("""
            import h5py, resource, subprocess
            block.restore(), resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100))
            file = h5py.File("out/x", "w"); file["x"] = [1] * 99999; block.checkpoint(1)
            file["x"][:] = [2] * 99999
            h5py.File("out/x", "a").close()
            subprocess.run([sys.executable, "-c", "import fdsm, h5py; h5py.File('out/x', 'a')"], check=True)
            assert file["x"][50000] == 2
            """)
        with cluster(self.folder / "c", 5):
            alone = "env", f"FDSM_SOCKET={socket_of(self.folder / 'c')}", "HDF5_USE_FILE_LOCKING=FALSE"
            run(*alone, *model, cwd=self.folder)

    def test_a_worker_that_is_forked_while_a_thread_closes_a_file_writes_its_own(self):
        self.model("""
            import ctypes.util, signal, threading
            netcdf = ctypes.CDLL(ctypes.util.find_library("netcdf")); block.restore()
            def write(name):
                file = ctypes.c_int()
                return netcdf.nc_create(name, 0, ctypes.byref(file)) or netcdf.nc_close(file)
            in_sync, tells = os.pipe(); os.environ["STAYS_IN_SYNC"] = str(tells)
            threading.Thread(target=write, args=[b"out/x"]).start(), os.read(in_sync, 1)
            if os.fork() == 0:
                signal.alarm(60), os._exit(write(b"own"))
            os._exit(os.wait()[1] != 0)
            """)

    def test_a_flush_syncs_no_folder(self):
        output = self.model("""
            import h5py
            block.restore(); file = h5py.File("out/x", "w"); file["x"] = [0]; block.checkpoint(1)
            for number in range(1, 12):
                file["x"][0] = number; file.flush(), os.write(2, b"flushed")
            """)
        self.assertEqual(set(output.split("flushed")[1:-1]), {"synced /out/.x.fdsm-undo\nsynced /out/x\n"})

    def test_a_worker_that_ends_well_with_its_file_open_and_changed_refuses_the_checkpoint(self):
        output = self.model("""
            import h5py
            block.restore(); h5py.File("out/x", "w")["saved"] = [7] * 99999; block.checkpoint(1)
            def work(name, flushes):
                if os.fork() == 0:
                    file = h5py.File("out/x", "a"); del file["saved"]
                    file[name] = [8] * 99999; flushes and file.flush(), os._exit(0)
                assert os.wait()[1] == 0
            def show():
                with h5py.File("out/x", "a") as file:
                    print("it has", {name: int(values[50000]) for name, values in file.items()}, flush=True)
            work("in its place", False)
            try:
                block.checkpoint(2)
            except fdsm.Invalid as refusal:
                print(refusal, flush=True)
            show(), block.checkpoint(2), work("flushed", True), block.checkpoint(3), show()
            """)
        self.assertRegex(output, "(?s)open and changed.*it has {'saved': 7}.*it has {'flushed': 8}")

    def test_a_workers_stores_are_not_synced_one_by_one(self):
        output = self.model("""
            import h5py
            block.restore()
            if os.fork() == 0:
                h5py.File("out/x", "w").create_dataset("x", (100, 100), "f4", chunks=(10, 100))
                with h5py.File("out/x", "a") as file:
                    for row in range(100):
                        file["x"][row] = row
                os._exit(0)
            assert os.wait()[1] == 0
            """)
        self.assertIn(output.count("synced /out/x"), range(1, 10))

    def test_a_job_that_goes_on_from_its_archive_mends_a_file_that_it_only_reads(self):
        code = """
            import h5py
            if block.restore() == 0:
                h5py.File("out/x", "w").create_dataset("x", data=[7] * 99999, chunks=9999)
                block.checkpoint(1), sys.exit()
            assert set(h5py.File("out/x")["x"][:]) == {7}
            if not os.path.exists("died"):
                file = h5py.File("out/x", "a"); cells = file["x"]; cells[:] = [0] * 99999
                append("died", ""); os.environ["TEAR"] = "5"; file.flush()
            """
        self.model(code, "--archive", "a")
        self.model(code, "--archive", "a", "--resume", "--max-restarts", 0, status=137)
        self.model(code, "--archive", "a", "--resume", folder="blank")

    def test_open_files_take_no_more_descriptors(self):
        self.model("""
            import h5py, resource
            block.restore(), resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100))
            files = [h5py.File(f"out/{n}", "w") for n in range(60)]
            for file in files:
                file["x"] = [1]
            """)

    def test_a_checkpoint_syncs_open_and_closed_files_and_is_refused_if_that_fails(self):
        output = self.model("""
            import netCDF4
            block.restore()
            files = [netCDF4.Dataset(f"out/{kind}-{n}", "w", format=kind)
                     for n in (0, 1) for kind in ("NETCDF4", "NETCDF3_CLASSIC")]
            files[0].close(), files[1].close(), block.checkpoint(1), os.write(2, b"checkpointed")
            files[2].close(); os.environ["BAD_DISK"] = "1"; files[3].title = "x"
            block.checkpoint(2)
            """, status=1)
        before, after = output.split("checkpointed", 1)
        for name in "NETCDF4-0", "NETCDF4-1", "NETCDF3_CLASSIC-0", "NETCDF3_CLASSIC-1":
            self.assertIn(f"synced /out/{name}\n", before)
        self.assertIn("no checkpoint was taken: cannot sync out/NETCDF3_CLASSIC-1", after)


if __name__ == "__main__":
    unittest.main()
