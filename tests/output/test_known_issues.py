"""Output that is still not right."""

import unittest

from known_issue import known_issue
from models import ModelTest, python
from user import run


class KnownIssues(ModelTest):
    def test_a_log_that_another_process_has_taken_far_away_since_the_checkpoint_has_each_step_once(self):
        self.job(python("""
            def write(step):
                append("log", step)
                if step == "3" and not os.path.exists("died"):
                    os.system("mkdir -p far/away && mv log far/away")
            block.keep_file("log"), count_to_six(block.restore(), write)
            """))
        with known_issue("log-rotated-out-of-sight"):
            self.assertEqual(self.text("far/away/log") + self.text(), "123456")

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
