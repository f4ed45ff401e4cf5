"""Output that is still not right."""

import unittest

from known_issue import known_issue
from models import ModelTest, python
from user import run


class KnownIssues(ModelTest):
    def test_a_log_that_is_rotated_between_a_checkpoint_and_a_failure_has_each_step_once(self):
        self.job(python("""
            def write(step):
                append("log", step)
                if step == "3" and not os.path.exists("died"):
                    os.rename("log", "older")
            block.keep_file("log"), count_to_six(block.restore(), write)
            """))
        with known_issue("rotated-log-repeats-steps"):
            self.assertEqual(self.text("older") + self.text(), "123456")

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

    def test_a_job_goes_on_after_two_others_have_added_to_its_log(self):
        code = python("""
            try:
                block.keep_file("log"), block.restore(), append("log", sys.argv[1]), block.checkpoint(1)
            except fdsm.Invalid as error:
                assert "another job's output" in str(error)
            """)
        for job in "abca":
            self.job((*code, job), "--resume", folder=job)
        with known_issue("third-job-blocks-kept-log"):
            self.assertEqual(self.text(), "abca")

    def test_an_hdf5_file_bears_a_kill_in_the_middle_of_a_write(self):
        output = self.job(python("""
            import h5py, resource, signal
            names = "abcdeghijklmnopqrstuvwxyz"
            if block.restore() == 0:
                file = h5py.File("out", "w")
                file.create_group("first"), block.checkpoint(1)
                signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
                resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
                if os.fork() == 0:
                    resource.setrlimit(resource.RLIMIT_FSIZE, (os.path.getsize("out"), -1))
                    [file.create_group(name) for name in names], file.flush()
                os.wait(), die_once()
            try:
                file = h5py.File("out", "a")
                [file.require_group(name) for name in names], file["first"], print("it is whole")
            except (OSError, KeyError, ValueError, RuntimeError) as error:
                print(error)
            """))
        with known_issue("hdf5-killed-in-a-write"):
            self.assertIn("it is whole", output)


if __name__ == "__main__":
    unittest.main()
