"""A restore writes into the file that has the name, or is refused with the saved bytes in place.

test_holders.py draws the usual cases. These are the odd disks, MPI's files, and the refusals.
"""

import os
import sys
import unittest

from models import ModelTest, flags_of, python
from user import attempt, cluster, run, socket_of

STEP_FILES = """
    def write(step):
        os.makedirs(f"out/{step}"), append(f"out/{step}/field", step), append("out/log", step), after(step)
    block.keep_files("out/"), count_to_six(block.restore(), write)
    """
HISTORY = """
    import netCDF4
    def create():
        file = netCDF4.Dataset("out.nc", "w", format="NETCDF3_CLASSIC")
        file.createDimension("time"), file.createVariable("step", "i4", "time")
        return file
    """


class InPlace(ModelTest):
    def in_namespace(self, set_up):
        inside = "unshare", "-m", "sh", "-c", f'{set_up} && exec "$@"', "sh"
        if attempt(*inside, "true", cwd=self.folder)[0] != 0:
            self.skipTest("it needs a mount namespace")
        return inside

    def assert_each_step_once(self, folder):
        self.assertEqual(self.text(f"{folder}/log"), "123456")
        self.assertEqual([self.text(f"{folder}/{step}/field") for step in range(1, 7)], list("123456"))

    def test_a_folder_that_is_a_mount_point_is_put_back(self):
        (self.folder / "out").mkdir(), (self.folder / "scratch").mkdir()
        self.job((*self.in_namespace("mount --bind scratch out"), *python("    after = len" + STEP_FILES)))
        self.assert_each_step_once("scratch")

    def test_so_are_folders_and_files_that_have_been_made_read_only(self):
        ordinary = ("setpriv", "--bounding-set=-dac_override,-fowner") if os.geteuid() == 0 else ()
        seals = "    after = lambda step: os.system(f'chmod -R a-w out/{step}')"
        self.job((*ordinary, *python(seals + STEP_FILES)))
        self.assert_each_step_once("out")
        self.assertEqual({(self.folder / f"out/{step}").stat().st_mode & 0o222 for step in range(1, 7)}, {0})

    def test_one_run_sets_aside_one_version_of_a_file_and_holes_take_no_room(self):
        self.job(python("""
            def rewrite(text):
                with open("out", "wb") as file:
                    file.write(text), file.truncate(50 << 20)
            block.keep_files("out"), block.restore(), rewrite(b"saved"), block.checkpoint(1)
            for turn in range(4):
                rewrite(b"later"), block.restore()
            """))
        self.assertEqual((self.folder / "out").read_bytes(), b"saved".ljust(50 << 20, b"\0"))
        self.assertEqual(len(list(self.folder.glob(".out.fdsm-undone/*/out"))), 1)
        self.assertLess(sum(path.stat().st_blocks * 512 for path in self.folder.glob(".out*/**/*")), 1 << 20)

    def test_a_linked_input_is_never_written_and_two_names_come_back_as_one_file(self):
        self.job(python("""
            append("first", "first"), append("second", "second input")
            block.keep_files("out"), block.restore()
            os.link("first", "out"), append("out.a", "saved"), os.link("out.a", "out.b"), block.checkpoint(1)
            os.system("ln -f second out; rm out.a out.b")
            with open("out", "r+") as held:
                block.restore(); held.seek(0)
                assert held.read() == "first"
            append("out.a", " and more")
            """))
        self.assertEqual((self.text("second"), self.text("out.b")), ("second input", "saved and more"))

    def test_two_names_of_a_rewritten_file_are_one_file_again(self):
        self.job(python("""
            block.keep_files("out"), block.restore()
            append("out.day", "saved"), os.link("out.day", "out.current"), block.checkpoint(1)
            os.system("echo later > out.current; echo > out.next; ln -f out.next out.current")
            block.restore(), append("out.current", " and more")
            """))
        self.assertEqual(self.text("out.day"), "saved and more")

    def test_a_file_that_a_kill_has_left_empty_is_read_from_its_start(self):
        (self.folder / "out").touch()
        self.job(python("""
            block.keep_files("out"); file = open("out", "r+b", 0)
            if block.restore() == 0:
                file.write(b"saved"), block.checkpoint(1), file.truncate(0), die_once()
            assert file.read() == b"saved"
            """))

    def test_the_open_files_of_all_ranks_follow_a_late_call(self):
        (self.folder / "out").mkdir()
        self.job(python("""
            log = os.open(f"out/{block.rank}", os.O_WRONLY | os.O_CREAT); os.lseek(log, 0, os.SEEK_END)
            step = block.restore(); block.keep_files("out/")
            count_to_six(step, lambda step: (os.write(log, step.encode()), block.barrier()))
            """), ranks=2)
        self.assertEqual((self.text("out/0"), self.text("out/1")), ("123456", "123456"))

    def test_a_helper_that_keeps_the_files_too_takes_none_back(self):
        self.job(python(HISTORY + """
    import subprocess
    block.keep_files("out"), block.restore()
    with create() as file:
        file["step"][0] = 1; block.checkpoint(1); file["step"][1] = 2
    subprocess.run([sys.executable, "-c", "import fdsm; fdsm.attach().keep_files('out')"], check=True)
    """))
        self.assertEqual(self.records(), "[1, 2]")

    def test_a_copy_with_the_mark_of_an_earlier_version_is_no_change_to_an_open_file(self):
        self.job(python("""
            import h5py
            block.keep_files("out")
            if not os.path.exists("out"):
                h5py.File("out", "w").close()
                with open("out", "r+b") as plain:
                    plain.seek(20), plain.write(b"\\1")
                block.restore(), block.checkpoint(1), die_once()
            with h5py.File("out", "a"):
                block.restore()
            """))

    def records(self):
        code = "import netCDF4; print(netCDF4.Dataset('out.nc')['step'][:].tolist())"
        return run(sys.executable, "-c", code, cwd=self.folder).strip()

    def test_a_set_up_that_clobbers_a_netcdf_file_is_refused_with_its_saved_records_in_place(self):
        output = self.job(python(HISTORY + """
    block.keep_files("out"); file = create()
    count_to_six(block.restore(), lambda step: file["step"].__setitem__(int(step) - 1, int(step)))
    """), status=1)
        self.assertIn("create it after that call", output)
        self.assertEqual(self.records(), "[1, 2]")

    def test_an_open_netcdf_file_cannot_be_kept_or_rolled_back_until_it_is_closed(self):
        output = self.job(python(HISTORY + """
    def refusal(call, *arguments):
        try:
            call(*arguments)
        except fdsm.Invalid as error:
            return print(error)
    block.restore(); file = create(); file.sync()
    refusal(block.keep_files, "out"), file.close(), block.keep_files("out")
    file = netCDF4.Dataset("out.nc", "a"); file["step"][0] = 1; block.checkpoint(1)
    file["step"][1] = 2; refusal(block.restore), file.close(), block.restore()
    """))
        self.assertRegex(output, "before it is opened\n.*nothing was restored: close")
        self.assertEqual(self.records(), "[1]")

    def test_files_that_were_open_at_checkpoints_use_up_no_descriptors(self):
        self.job(python("""
            import h5py
            block.keep_files("out"), block.restore(); counts = []
            for step in range(1, 9):
                with h5py.File(f"out-{step}", "w") as file:
                    file["step"] = step; block.checkpoint(step)
                counts.append(len(os.listdir("/proc/self/fd")))
            assert counts[-1] == counts[2], counts
            """))

    def test_outside_a_job_an_hdf5_file_of_the_latest_format_opens_after_a_kill(self):
        model = python("""
            import h5py
            block.restore(); file = h5py.File("out", "a", libver="latest"); block.checkpoint(1), die_once()
            """)
        with cluster(self.folder / "c", 5):
            alone = "env", f"FDSM_SOCKET={socket_of(self.folder / 'c')}", *model
            self.assertEqual(attempt(*alone, cwd=self.folder)[0], -9)
            run(*alone, cwd=self.folder)

    def test_mpi_goes_on_at_the_end_of_a_kept_file_and_one_that_is_open_to_append_cannot_be_kept(self):
        self.mpi_job(self.build("model.c", """
            #include <mpi.h>
            static MPI_File open_log(const char* name) {
              const int mode = MPI_MODE_CREATE | MPI_MODE_WRONLY | MPI_MODE_APPEND;
              MPI_File file;
              return CHECK(!MPI_File_open(MPI_COMM_WORLD, name, mode, MPI_INFO_NULL, &file)), file;
            }
            int main(void) {
              fdsm_t* dsm; uint64_t step;
              CHECK(!MPI_Init(NULL, NULL) && !fdsm_attach(NULL, &dsm));
              const int leads = fdsm_rank(dsm) == 0;
              CHECK(!fdsm_keep_file(dsm, "shared") && (!leads || !fdsm_keep_files(dsm, "own")));
              MPI_File shared = open_log("shared"), own = open_log("own"), late = open_log("late");
              MPI_File slabs;
              CHECK(!fdsm_keep_files(dsm, "slabs"));
              CHECK(!MPI_File_open(MPI_COMM_WORLD, "slabs", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL,
                                   &slabs));
              CHECK(!MPI_File_seek(slabs, 2 * !leads, MPI_SEEK_SET));
              CHECK(fdsm_keep_file(dsm, "late") == FDSM_INVALID && !fdsm_restore(dsm, &step));
              while (step < 6) {
                const char letter = '0' + ++step;
                CHECK(!MPI_File_write_ordered(shared, &letter, 1, MPI_CHAR, MPI_STATUS_IGNORE));
                CHECK(!leads || !MPI_File_write(own, &letter, 1, MPI_CHAR, MPI_STATUS_IGNORE));
                if (step == 3 && leads) die_once();
                CHECK(step % 2 || !fdsm_checkpoint(dsm, step));
              }
              CHECK(!MPI_File_write(slabs, leads ? "aa" : "bb", 2, MPI_CHAR, MPI_STATUS_IGNORE));
              CHECK(!MPI_File_close(&slabs) && !MPI_File_close(&shared));
              CHECK(!MPI_File_close(&own) && !MPI_File_close(&late));
              return fdsm_detach(dsm) || MPI_Finalize();
            }""", *flags_of("ompi-c")))
        self.assertEqual((self.text("shared"), self.text("own")), ("112233445566", "123456"))
        self.assertEqual(self.text("slabs"), "aabb")
        self.assertTrue((self.folder / "died").exists())


if __name__ == "__main__":
    unittest.main()
