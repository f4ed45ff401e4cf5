"""Where a job goes on with other code or inputs, or takes its own work for such a change."""

import os
import shutil
import sys
import unittest
from pathlib import Path

from jobs import steps
from known_issue import known_issue
from test_builds import KILL, BuildTest
from test_input_files import InputTest
from user import attempt, run

LOAD = "import ctypes; module = ctypes.CDLL({!r}); module.add(); "
# It is killed in each of its two phases.
PHASES = """
import _ctypes, ctypes, fdsm, os, shutil
block, module = fdsm.attach(), None
for step in range(block.restore() + 1, 7):
    if step % 3 == 1:
        module = module and _ctypes.dlclose(module._handle)
        shutil.copy("old/libadd.so" if step == 1 else "new/libadd.so", "draft")
        os.rename("draft", "phase.so")
    module = module or ctypes.CDLL("./phase.so")
    block.checkpoint(step)
    if step % 3 == 2:
        os.kill(os.getpid(), 9)
"""


class ModulesAndFiles(InputTest):
    def setUp(self):
        super().setUp()
        for folder, add in ("old", 1), ("new", 100):
            os.mkdir(folder)
            Path("add.c").write_text(f"long add(void) {{ return {add}; }}")
            run("cc", "-shared", "-fPIC", "add.c", "-o", f"{folder}/libadd.so")

    def restarted(self, at_start, in_step, meanwhile, *variables):
        program = sys.executable, "model.py", at_start, in_step
        status, output = attempt("env", f"MEANWHILE={meanwhile}", *variables, *self.command(1), *program)
        self.assertIn("restart 1", output)
        return status, steps("total", output)

    def start_over(self):
        shutil.rmtree(self.dir), os.unlink("killed"), Path("file").write_text("1")

    def test_one_that_is_closed_again_within_a_step_is_compared(self):
        use = LOAD.format("old/libadd.so") + "import _ctypes; _ctypes.dlclose(module._handle)"
        self.assertEqual(self.restarted("", use, "mv new/libadd.so old"), (1, []))

    def test_so_is_one_that_was_installed_after_the_rank_had_started(self):
        install = "first and (__import__('time').sleep(0.1), os.utime('old/libadd.so')); "
        result = self.restarted(install + LOAD.format("old/libadd.so"), "", "mv new/libadd.so old")
        self.assertEqual(result, (1, []))

    def test_and_one_that_python_finds_in_another_folder(self):
        find = "path = next(filter(os.path.exists, (f'{one}/libadd.so' for one in sys.path))); "
        search = f"PYTHONPATH={os.environ['PYTHONPATH']}:{self.folder}/old:{self.folder}/new"
        load = find + "import ctypes; ctypes.CDLL(path)"
        self.assertEqual(self.restarted(load, "", "rm old/libadd.so", search), (1, []))

    def test_one_that_each_attempt_builds_anew_may_differ(self):
        build = "os.system(f'sleep 0.1; cp {\"old\" if first else \"new\"}/libadd.so made.so'); "
        self.assertEqual(self.restarted(build + LOAD.format("./made.so"), "", ""), (0, [5]))

    def test_one_that_is_installed_while_a_restarted_rank_starts_should_be_compared(self):
        install = "first or os.system('sleep 0.1; cp new/libadd.so draft; mv draft old/libadd.so'); "
        result = self.restarted(install + LOAD.format("old/libadd.so"), "", "")
        with known_issue("unseen-library-changes"):
            self.assertEqual(result, (1, []))

    def test_a_file_that_its_own_command_rewrites_should_not_end_it(self):
        result = self.restarted("open('file').read()", "os.system(f'echo {step} >file')", "")
        with known_issue("own-work-ends-job"):
            self.assertEqual(result, (0, [5]))

    def test_nor_should_one_that_its_own_command_makes_for_a_restart_to_read(self):
        result = self.restarted("os.path.exists('more') and open('more')", "os.system('touch more')", "")
        with known_issue("own-work-ends-job"):
            self.assertEqual(result, (0, [5]))

    def test_a_file_that_is_gone_should_count_unless_it_was_only_for_the_first_start(self):
        read = "os.path.exists('file') and open('file').read()"
        self.assertEqual(self.restarted(read, "os.system('rm -f file')", ""), (0, [5]))
        self.start_over()
        result = self.restarted(read, "os.system('true')", "rm file")
        with known_issue("unseen-input-changes"):
            self.assertEqual(result, (1, []))

    def test_so_should_one_that_is_edited_while_it_is_open_for_both_unless_the_rank_does_that(self):
        keep_open = "file = open('file', 'r+b', 0)"
        self.assertEqual(self.restarted(keep_open, "file.write(b'2')", ""), (0, [5]))
        self.start_over()
        result = self.restarted(keep_open, "", "echo 2 >file")
        with known_issue("unseen-input-changes"):
            self.assertEqual(result, (1, []))

    def test_so_should_a_module_from_another_folder_unless_that_is_the_next_phases(self):
        load = "import ctypes; ctypes.CDLL(('old' if {} else 'new') + '/libadd.so')"
        self.assertEqual(self.restarted("", load.format("step <= 3"), ""), (0, [5]))
        self.start_over()
        result = self.restarted("", load.format("os.path.isdir('old')"), "rm -r old")
        with known_issue("unseen-library-changes"):
            self.assertEqual(result, (1, []))

    def test_a_module_that_it_makes_for_each_phase_is_reused_after_a_restart(self):
        Path("model.py").write_text(PHASES)
        status, output = attempt(*self.command(1), sys.executable, "model.py")
        self.assertIn("restart 2", output)
        self.assertEqual(status, 0, output)


class Programs(BuildTest):
    def test_one_that_its_wrapper_finds_in_another_folder_is_compared(self):
        run("cc", "program.c", *self.flags, "-o", "lib/program")
        run("cc", "-O1", "program.c", *self.flags, "-o", "other/program")
        os.symlink("lib", "current")
        wrapper = "sh", "-c", "exec current/program"
        result = self.job(event=f"ln -sfn other current; {KILL}", program=wrapper)
        self.assertIn("restart 1", result[1])
        self.assert_refused("build of program", result)


if __name__ == "__main__":
    unittest.main()
