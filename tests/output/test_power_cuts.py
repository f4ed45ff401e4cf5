"""What a rank has written before a checkpoint or its end outlasts a power cut, kept or not."""

import shutil
import unittest

import test_drawn
from models import python
from user import attempt

WAYS = {
    "unique": "os.write(ctypes.CDLL(None).mkstemp(ctypes.create_string_buffer(b'uniqueXXXXXX')), b'text')",
    "ignored": "signal.signal(signal.SIGCHLD, signal.SIG_IGN), os.system(f'printf text > ignored-{step}')",
    "closed.fdsm": "append(f'closed.fdsm-{step}', 'text')",
    "renamed": "a, b = tempfile.mkstemp(dir='.'); os.write(a, b'text'), os.rename(b, f'renamed-{step}')",
    "command": "os.system(f'printf text > command-{step}')",
}


class PowerCuts(test_drawn.Plays):
    FLAGS = ("-DSYNCS_SYSTEMS",)

    def files_after_cut(self, code, status=0):
        shutil.rmtree(self.top, ignore_errors=True)
        for name in "work", "synced":
            (self.top / name).mkdir(parents=True)
        rank = "env", f"LD_PRELOAD={self.faults}", "PYTHONDONTWRITEBYTECODE=1", *python(code)
        launcher = self.launcher("--max-restarts", 0, folder="../c")
        ended, output = attempt(*launcher, *rank, cwd=self.top / "work")
        self.assertEqual(ended, status, output)
        self.cut_power()
        return {path.name: path.read_bytes() for path in (self.top / "work").glob("[a-z]*")}

    def test_a_file_for_each_step_is_whole_however_it_was_made(self):
        for name, write in WAYS.items():
            files = self.files_after_cut(f"""
                import ctypes, signal, tempfile
                block.restore(), block.checkpoint(0)
                for step in 1, 2:
                    {write}
                    block.checkpoint(step)
                os.kill(os.getpid(), 9)
                """, 137)
            self.assertEqual(list(files.values()), [b"text"] * 2, name)

    def test_so_is_one_that_was_opened_or_mapped_before_an_earlier_checkpoint(self):
        files = self.files_after_cut("""
            import ctypes
            block.restore()
            held, closed, removed, mapped = (os.open(name, os.O_RDWR | os.O_CREAT) for name in "abcd")
            os.ftruncate(mapped, 4), os.link("c", "e")
            libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
            cells = libc.mmap(None, 4, 2, 1, mapped, None); os.close(mapped)
            block.checkpoint(1), block.checkpoint(2)
            os.write(removed, b"text"), os.close(removed), os.unlink("c"), block.checkpoint(3)
            os.write(held, b"text"), os.write(closed, b"text"), os.close(closed)
            ctypes.memmove(cells, b"text", 4)
            block.checkpoint(4), os.kill(os.getpid(), 9)
            """, 137)
        self.assertEqual(files, dict.fromkeys("abde", b"text"))

    def test_what_follows_the_last_checkpoint_is_whole_once_the_job_has_finished(self):
        for ending in "block.close(), os._exit(0)", "block.close(), append('log', '')", "":
            files = self.files_after_cut(f"""
                block.keep_files("log"), block.restore(), append("log", "1"), block.checkpoint(1)
                append("log", "2"), append("result", "3")
                {ending}
                """)
            self.assertEqual(files, {"log": b"12", "result": b"3"})

    def test_a_rank_that_opens_nothing_between_checkpoints_waits_for_no_other_programs_data(self):
        self.files_after_cut("""
            log = open("log", "a")
            block.restore(), block.checkpoint(1), os.unlink("../system-synced")
            for step in range(2, 9):
                log.write("line"), block.checkpoint(step)
            assert not os.path.exists("../system-synced")
            """)


if __name__ == "__main__":
    unittest.main()
