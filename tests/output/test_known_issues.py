"""Output that is still not right."""

import unittest

from known_issue import known_issue
from models import ModelTest, python
from user import run


class KnownIssues(ModelTest):
    def test_a_log_that_is_empty_at_a_checkpoint_and_then_copied_and_truncated_has_each_step_once(self):
        self.job(python("""
            def write(step):
                append("log", step), os.system(f"cp log part-{step}-$$; : > log")
            block.keep_file("log"), count_to_six(block.restore(), write)
            """))
        with known_issue("rotated-log-repeats-steps"):
            self.assertEqual("".join(map(self.text, sorted(self.folder.glob("part-*")))), "123456")

    def test_a_rotation_just_after_a_checkpoint_stays_if_the_next_step_is_repeated(self):
        self.job(python("""
            block.keep_files("log")
            for step in range(block.restore() + 1, 3):
                append("log", str(step)), step == 2 and die_once()
                block.checkpoint(step), os.rename("log", f"log{step}")
            """))
        self.assertEqual("".join(map(self.text, sorted(self.folder.glob("log*")))), "12")
        with known_issue("rotation-joins-periods"):
            self.assertEqual(self.text("log2"), "2")

    def test_an_hdf5_file_bears_the_kill_of_a_program_that_has_not_loaded_the_library(self):
        model = python("""
            import h5py, subprocess
            sys.argv[1:] and block.keep_files("out")
            if block.restore() == 0:
                h5py.File("out", "w")["saved"] = [7] * 99999; block.checkpoint(1)
                tool = "import h5py, os; file = h5py.File('out', 'a'); del file['saved'];"
                tool += "file['in its place'] = [8] * 99999; os.kill(os.getpid(), 9)"
                subprocess.run([sys.executable, "-c", tool]), die_once()
            print("it has", h5py.File("out", "a")["saved"][50000])
            """)
        self.assertIn("it has 7", self.job((*model, "under a prefix"), folder="kept"))
        self.remove("died")
        output = self.job(model)
        with known_issue("hdf5-killed-in-a-write"):
            self.assertIn("it has 7", output)

    def test_a_log_that_a_slow_pipeline_writes_has_each_step_once_or_is_refused(self):
        model = python("block.keep_file('log'); count_to_six(block.restore(), lambda x: print(x, flush=1))")
        pipeline = "sh", "-c", '"$@" | { all=$(cat); echo $all >> log; }', "sh"
        output = run(*pipeline, *self.launcher(), *model, cwd=self.folder)
        with known_issue("piped-log-not-kept"):
            self.assertTrue(self.text() == "1 2 3 4 5 6\n" or "cannot be kept" in output, self.text())

    def test_a_heading_that_only_a_function_flushes_comes_once(self):
        self.job(python("""
            rows = ["heading,"]
            block.keep_file("log")
            block.before_checkpoint(lambda: (append("log", "".join(rows)), rows.clear()))
            count_to_six(block.restore(), rows.append)
            """))
        with known_issue("buffered-heading-repeats"):
            self.assertEqual(self.text(), "heading,123456")


if __name__ == "__main__":
    unittest.main()
