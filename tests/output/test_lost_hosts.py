"""Files that hosts share, on a network file system that is played by a few functions."""

import contextlib
import fcntl
import socket
import struct
import sys
import unittest

from models import HostsTest, ModelTest, python
from user import FDSM, Background, run

# With $FILE_SYSTEM, every one has that number. With $OTHER_BOOT, the machine has been started anew.
SHIM = r"""
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <stdlib.h>
    #include <string.h>
    #include <sys/syscall.h>
    #include <sys/vfs.h>
    #include <unistd.h>
    static int typed(int result, struct statfs* to) {
      if (getenv("FILE_SYSTEM")) to->f_type = strtol(getenv("FILE_SYSTEM"), NULL, 16);
      return result;
    }
    int statfs(const char* path, struct statfs* to) { return typed(syscall(SYS_statfs, path, to), to); }
    int fstatfs(int file, struct statfs* to) { return typed(syscall(SYS_fstatfs, file, to), to); }
    int open(const char* path, int flags, int mode) {
      if (getenv("OTHER_BOOT") && strstr(path, "/boot_id")) path = "/proc/sys/kernel/random/uuid";
      return syscall(SYS_open, path, flags, mode);
    }"""
NFS, LUSTRE, FUSE = "6969", "0bd00bd0", "65735546"

# The first attempt's holder of the file outlives it, and does nothing more.
SILENT_HOLDER = """
    import h5py, subprocess
    def lock_is_refused(mode):
        code = f"import fdsm, h5py; h5py.File('x', '{mode}')"
        return b"nable to lock" in subprocess.run([sys.executable, "-c", code], capture_output=True).stderr
    if block.restore() == 0:
        file = h5py.File("x", "w"); file["x"] = [7]; block.checkpoint(1)
        with socket.socket(socket.AF_UNIX) as line:
            line.connect("holder"), socket.send_fds(line, [b"."], [file.id.get_vfd_handle()]), line.recv(1)
        die_once()
    """


class LostHosts(ModelTest, HostsTest):
    def setUp(self):
        super().setUp()
        (self.folder / "shim.c").write_text(SHIM)
        run("cc", "-w", "-shared", "-fPIC", "shim.c", "-o", "shim.so", cwd=self.folder)

    def on(self, file_system, code, *settings):
        return "env", "LD_PRELOAD=./shim.so", f"FILE_SYSTEM={file_system}", *settings, *python(code)

    def across_hosts(self, command):
        self.list_hosts(5)
        launchers = ((FDSM, "run", "-n", 3, *self.where(host), "--", *command) for host in range(5))
        jobs = [self.enterContext(Background(*launcher, cwd=self.folder)) for launcher in launchers]
        statuses, texts = zip(*(job.finish() for job in jobs))
        return statuses[0], "".join(texts)

    def test_hosts_cannot_share_a_log_where_appends_may_collide(self):
        status, output = self.across_hosts(self.on(NFS, f"""
            for os.environ["FILE_SYSTEM"] in {NFS!r}, {FUSE!r}, {LUSTRE!r}:
                block.keep_file(f"own-{{block.rank}}")
                try:
                    block.keep_file("log-" + os.environ["FILE_SYSTEM"])
                except fdsm.Invalid as refusal:
                    os.write(1, f"{{refusal}}\\n".encode())
            block.restore()
            """))
        self.assertEqual(status, 0, output)
        for file_system, refusals in (NFS, 2), (FUSE, 2), (LUSTRE, 0):
            self.assertEqual(output.count(f"log-{file_system} is kept by rank"), refusals, output)

    def test_under_a_prefix_no_checkpoint_saves_a_log_that_hosts_have_appended_to_and_closed(self):
        status, output = self.across_hosts(self.on(NFS, """
            import ctypes
            block.keep_files("log"), block.restore()
            append(f"log-{block.rank}", "own"), block.rank == 0 and append("log", "one writer")
            block.checkpoint(1)
            if block.rank == 1:
                libc = ctypes.CDLL("libc.so.6"); libc.fopen.restype = ctypes.c_void_p
                libc.fclose(ctypes.c_void_p(libc.fopen(b"log", b"a")))
            block.rank == 2 and append("log", "another")
            try:
                block.checkpoint(2)
            except fdsm.Invalid as refusal:
                append(f"refusal-{block.rank}", str(refusal))
            block.barrier()
            """))
        self.assertEqual(status, 1, output)
        self.assertIn("no checkpoint was taken", self.text("refusal-0"))
        for rank in 1, 2:
            self.assertIn("/log is kept by rank 0 on another host", self.text(f"refusal-{rank}"))

    def test_nor_should_they_append_to_it_after_the_last_checkpoint(self):
        code = "block.keep_files('log'), block.restore(), block.checkpoint(1), append('log', 'summary')"
        status, output = self.across_hosts(self.on(NFS, code))
        self.assertNotEqual(status, 0, output)
        self.assertIn("may overwrite each other's lines", output)

    def test_hosts_that_each_write_a_log_of_their_own_under_one_prefix_go_on(self):
        status, output = self.across_hosts(self.on(NFS, """
            block.keep_files("log")
            count_to_six(block.restore(), lambda step: append(f"log-{block.rank}", step))
            """))
        self.assertEqual(status, 0, output)
        self.assertEqual([self.text(f"log-{rank}") for rank in range(3)], ["123456"] * 3)

    def test_a_logs_keeper_may_be_on_another_host_in_each_attempt(self):
        status, output = self.across_hosts(self.on(NFS, """
            writes = block.rank == int(os.environ["FDSM_ATTEMPT"]) % 3
            writes and block.keep_file("log")
            count_to_six(block.restore(), lambda step: writes and append("log", step))
            """))
        self.assertEqual((status, self.text()), (0, "123456"), output)

    def test_ranks_of_one_host_share_a_log_on_nfs(self):
        code = "block.keep_file('log'); count_to_six(block.restore(), lambda step: append('log', step))"
        self.job(self.on(NFS, code), ranks=2)
        self.assertEqual(sorted(self.text()), sorted("123456" * 2))

    def beside_silent_holder(self, file_system, code):
        """Returns the job, and the file that holds the first attempt's locks."""
        with socket.socket(socket.AF_UNIX) as holder, contextlib.chdir(self.folder):
            holder.bind("holder"), holder.listen(), holder.settimeout(120)
            model = self.on(file_system, "\n    import socket" + SILENT_HOLDER + code)
            job = self.enterContext(Background(*self.launcher(), *model, cwd=self.folder))
            with holder.accept()[0] as line:
                return job, self.enterContext(open(socket.recv_fds(line, 1, 1)[1][0], "rb"))

    def test_an_earlier_attempts_lock_is_passed_over_and_this_attempts_still_keeps_others_off(self):
        job, _ = self.beside_silent_holder("ef53", """
    with h5py.File("x", "a") as file:
        assert file["x"][0] == 7 and lock_is_refused("a") and lock_is_refused("r")
    assert not lock_is_refused("a")""")
        status, output = job.finish()
        self.assertEqual(status, 0, output)

    def test_on_nfs_the_restart_waits_until_the_lost_host_can_write_no_more(self):
        job, held = self.beside_silent_holder(NFS, """
    with h5py.File("x", "a") as file:
        assert os.path.exists("dropped") and file["x"][0] == 7 and lock_is_refused("a")""")
        job.await_line("waiting until the server has dropped")
        (self.folder / "dropped").touch(), held.close()
        status, output = job.finish()
        self.assertEqual(status, 0, output)

    def test_a_strangers_lock_is_not_passed_over(self):
        run(sys.executable, "-c", "import h5py; h5py.File('x', 'w')", cwd=self.folder)
        code = "import h5py; block.restore(), die_once(), h5py.File('x', 'a')"
        # On NFS a flock is the other kind of lock.
        for file_system, lock in ("ef53", fcntl.flock), (NFS, fcntl.lockf):
            with open(self.folder / "x") as viewer:
                lock(viewer, fcntl.LOCK_SH), self.remove("died")
                self.assertIn("nable to lock", self.job(self.on(file_system, code), "--fresh", status=1))

    def cut_power(self, cells, arrived, *settings):
        """The server has the undo file as of its one sync, and what `arrived` leaves of the later writes."""
        return self.job(self.on(NFS, f"""
            import h5py, shutil
            step = block.restore(); file = h5py.File("x", "a")
            if step == 0:
                file["saved"] = range({cells}); block.checkpoint(1)
                saved = os.path.getsize("x")
                file["early"] = [8] * 99999; del file["saved"]; file["in its place"] = [8] * 4000
                early = os.path.getsize("x"); shutil.copy(".x.fdsm-undo", "on server")
                file["late"] = [9] * 299999; os.rename("on server", ".x.fdsm-undo")
                os.utime(".x.fdsm-undo", (0, 0)), os.truncate("x", {arrived}), die_once()
            assert list(file) == ["saved"] and list(file["saved"][:]) == list(range({cells}))
            """, *settings))

    def test_a_file_is_mended_whose_server_has_only_a_part_of_the_new_bytes(self):
        self.cut_power(99999, "(saved + early) // 2")

    def test_a_file_is_mended_that_has_outrun_its_undo_file_and_what_it_loses_is_set_aside(self):
        self.assertIn(".x.fdsm-torn", self.cut_power(99999, "early + 99999", "OTHER_BOOT=1"))
        self.assertIn(struct.pack("q", 9) * 9999, (self.folder / ".x.fdsm-torn").read_bytes())

    def test_a_small_file_is_mended_of_which_no_byte_is_sure(self):
        self.cut_power(5000, "(saved + early) // 2", "OTHER_BOOT=1")

    def test_a_file_that_has_been_replaced_since_a_power_cut_is_left_alone(self):
        model = self.on(NFS, """
            import h5py
            block.restore(); file = h5py.File("x", "a"); print(list(file))
            file["saved"] = range(99999); block.checkpoint(1); file["saved"][:9999] = 0; die_once()
            """, "OTHER_BOOT=1")
        self.job(model, "--max-restarts", 0, status=137)
        run(sys.executable, "-c", "import h5py; h5py.File('x', 'w')['other'] = [1] * 199999", cwd=self.folder)
        self.assertIn("['other']", self.job(model, "--continue"))


if __name__ == "__main__":
    unittest.main()
