"""After a clean stop kept files are the user's. They also follow a job that is moved or archived."""

import functools
import os
import shutil
import unittest
from unittest import mock

from known_issue import known_issue
from models import ModelTest, python
from user import FDSM, attempt, cluster, run

STOP = f"os.system('{FDSM} stop --dir c')"
KEEPS = "keep_file", "keep_files"
# Asks for a stop while a checkpoint syncs the file "second", once the file "armed" exists.
STOPS_IN_SYNC = r"""
    #include <stdio.h>
    #include <stdlib.h>
    #include <string.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    int fdatasync(int file) {
      char link[40], path[4096] = "";
      sprintf(link, "/proc/self/fd/%d", file), readlink(link, path, sizeof path - 1);
      if (strstr(path, "/second") && unlink("armed") == 0) system(getenv("STOP"));
      return syscall(SYS_fdatasync, file);
    }"""


class Leaving(ModelTest):
    def each_way(self):
        for keep in KEEPS:
            self.folder = self.top / keep
            self.folder.mkdir()
            yield keep

    def setUp(self):
        super().setUp()
        self.top = self.folder

    def add(self, text, name="log"):
        with open(self.folder / name, "a") as file:
            file.write(text)

    def test_a_stop_that_comes_after_a_checkpoint_has_taken_a_file_leaves_that_too(self):
        (self.folder / "shim.c").write_text(STOPS_IN_SYNC)
        run("cc", "-w", "-shared", "-fPIC", "shim.c", "-o", "shim.so", cwd=self.folder)
        model = "env", "LD_PRELOAD=./shim.so", f"STOP=env -u LD_PRELOAD {FDSM} stop --dir c", *python("""
            block.keep_file("log"), block.keep_file("second")
            for step in range(block.restore() + 1, 5):
                append("log", str(step)), append("second", "."), step == 2 and append("armed", "")
                block.checkpoint(step)
            """)
        self.assertIn("stopped at step 2", self.job(model, status=75))
        self.add("edit"), self.job(model, "--continue")
        self.assertEqual(self.text(), "12edit34")

    def test_a_job_that_is_killed_before_its_stop_has_put_its_files_back_by_the_time_it_gives_75(self):
        for keep in self.each_way():
            model = python(f"""
                block.{keep}("log")
                for step in range(block.restore() + 1, 7):
                    append("log", str(step))
                    step == 3 and not os.path.exists("died") and ({STOP}, die_once())
                    step % 2 or block.checkpoint(step)
                """)
            self.assertIn("stopped at step 4", self.job(model, status=75))
            self.add("edit"), self.job(model, "--continue")
            self.assertEqual(self.text(), "1234edit56")
            self.remove("died", "log")
            self.job(model, "--fresh", "--max-restarts", 0, status=137)

    def test_a_stop_leaves_a_file_that_only_an_earlier_attempt_has_kept_without_that_attempts_lines(self):
        for keep in self.each_way():
            for events in "157", "57":
                model = python(f"""
                    for step in range(block.restore() + 1, 8):
                        if str(step) in "{events}":
                            block.{keep}("log"), append("log", str(step))
                        step == 5 and die_once()
                        step == 3 and os.path.exists("died") and {STOP}
                        (step == 2 or os.path.exists("died")) and block.checkpoint(step)
                    """)
                self.remove("died", "log")
                self.assertIn("stopped at step 3", self.job(model, "--fresh", status=75))
                self.add("edit"), self.job(model, "--continue")
                self.assertEqual(self.text(), events.replace("5", "edit5"))

    def test_what_a_finished_run_has_kept_late_is_left_alone_by_a_run_that_does_not_keep_it(self):
        model = python("""
            month = block.restore() + 1
            block.keep_files(f"month{month}"), append(f"month{month}", "series"), block.checkpoint(month)
            """)
        self.job(model), self.add(" and plot", "month1"), self.job(model, "--resume")
        self.assertEqual(self.text("month1"), "series and plot")

    def test_a_copy_of_a_run_leaves_the_late_files_of_the_original_alone(self):
        model = python("""
            step = block.restore(); block.keep_file("../log")
            count_to_six(step, lambda step: append("../log", step))
            """)
        (self.folder / "a/run").mkdir(parents=True)
        self.job(("env", "-C", "a/run", *model), "--max-restarts", 0, folder="a/c", status=137)
        run("cp", "-a", "a", "b", cwd=self.folder)
        for tree in "aab":
            self.job(("env", "-C", f"{tree}/run", *model), "--resume", folder=f"{tree}/c")
        self.assertEqual((self.text("a/log"), self.text("b/log")), ("123456", "123456"))

    def test_late_files_go_back_with_a_job_that_falls_back_on_its_archive(self):
        model = python(f"""
            for step in range(block.restore() + 1, 8):
                if step in (1, 5, 7):
                    block.keep_files("log"), append("log", str(step))
                os.getenv("ENDING") == f"fail at {{step}}" and sys.exit(9)
                os.getenv("ENDING") == f"stop at {{step}}" and {STOP}
                block.checkpoint(step)
            """)
        archived = "--continue", "--archive", "a"
        ending = functools.partial(self.enterContext(mock.patch.dict(os.environ)).__setitem__, "ENDING")
        ending("stop at 1"), self.job(model, *archived, status=75)
        for _ in range(2):
            ending("fail at 6"), self.job(model, "--continue", status=9)
        shutil.rmtree(self.folder / "c")
        ending("stop at 3"), self.job(model, *archived, status=75)
        self.assertEqual(self.text(), "1")
        ending(""), self.job(model, *archived)
        self.assertEqual(self.text(), "157")

    def test_a_job_from_an_archive_that_is_killed_before_its_first_call_should_leave_its_files_too(self):
        model = python(f"""
            os.path.exists("stops") and (os.unlink("stops"), {STOP}, os.kill(os.getpid(), 9))
            block.keep_file("log"), count_to_six(block.restore(), lambda step: append("log", step))
            """)
        archived = "--continue", "--archive", "a"
        self.job(model, *archived, "--max-restarts", 0, status=137)
        shutil.rmtree(self.folder / "c"), (self.folder / "stops").touch()
        self.job(model, *archived, status=75), self.add("edit"), self.job(model, *archived)
        with known_issue("stop-before-first-keep"):
            self.assertIn("edit", self.text())

    def test_a_late_call_after_a_stop_outlasts_a_restore_past_checkpoints_in_memory(self):
        for keep in self.each_way():
            model = python(f"""
                step, goes_back = block.restore(), True
                while (step := step + 1) <= 30:
                    if step % 10 == 0:
                        block.{keep}("log"), append("log", f"{{step}},"), step == 10 and {STOP}
                    if step == 20 and goes_back:
                        step, goes_back = block.restore(), False
                    else:
                        block.step(step)
                """)
            options = "--continue", "--memory-checkpoints", "every-step"
            self.job(model, *options, status=75), self.remove("log"), self.job(model, *options)
            self.assertEqual(self.text(), "20,30,")

    def test_a_run_that_an_image_has_moved_to_another_cluster_has_each_step_once(self):
        model = python("block.keep_file('log'); count_to_six(block.restore(), lambda x: append('log', x))")
        self.job(model, "--max-restarts", 0, status=137)
        with cluster(self.folder / "c"):
            run(FDSM, "dump", "--dir", "c", "--restore", "image.fdsm", cwd=self.folder)
        with cluster(self.folder / "new", 5):
            run(FDSM, "load", "--dir", "new", "image.fdsm", cwd=self.folder)
            self.job(model, folder="new")
        self.assertEqual(self.text(), "123456")

    def test_a_prefix_keeps_its_copies_for_an_archive_that_its_ranks_cannot_see(self):
        hidden = "unshare", "-m", "sh", "-c", 'mount -t tmpfs none server && exec "$@"', "sh"
        (self.folder / "server").mkdir()
        if attempt(*hidden, "true", cwd=self.folder)[0] != 0:
            self.skipTest("it needs a mount namespace")
        model = *hidden, *python("""
            block.keep_files("state"); step = block.restore()
            print("found", step and open("state").read())
            for step in range(step + 1, step + 4):
                open("state", "w").write(str(step)), block.checkpoint(step)
            """)
        archived = "--archive", "server/a", "--keep", 2, "--resume"
        for _ in range(4):
            self.job(model, *archived)
        self.assertNotIn("3", [copy.read_text() for copy in self.folder.glob(".state*copies/copy-*")])
        shutil.rmtree(self.folder / "c")
        self.assertIn("found 12", self.job(model, *archived))
        self.assertIn("found 12", self.job(model, "--archive", "server/a", "--from", 12, folder="branch"))


if __name__ == "__main__":
    unittest.main()
