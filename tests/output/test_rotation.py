"""A kept file that is rotated has each step's output once, in it and the files that it has become."""

import gzip
import unittest

from models import ModelTest, python


class Rotation(ModelTest):
    def rotate(self, how, steps="3", once=False, last_saved=2):
        """The model runs that after those steps, and is killed after step 5 in each of two attempts."""
        return self.job(python(f"""
            block.keep_file("log")
            for step in range(block.restore() + 1, 7):
                append("log", str(step))
                if str(step) in {steps!r} and not ({once} and os.path.exists("deaths")):
                    {how}
                if step == 5 and (append("deaths", "x"), os.path.getsize("deaths"))[1] < 3:
                    os.kill(os.getpid(), 9)
                if step <= {last_saved}:
                    block.checkpoint(step)
            """))

    def logs(self):
        paths = *self.folder.glob("log*"), *self.folder.glob("far/away/*")
        return {path.name: path.read_text() for path in paths}

    def test_a_step_that_renames_it_is_repeated(self):
        self.rotate('os.renames("log", f"far/away/log{step}")', steps="1345")
        self.assertEqual(self.logs(), {"log1": "1", "log3": "23", "log4": "4", "log5": "5", "log": "6"})

    def test_a_step_that_has_a_command_rename_it_is_repeated(self):
        self.rotate('os.system("mv log old")')
        self.assertEqual((self.text("old"), self.text()), ("123", "456"))

    def test_rotations_that_are_not_repeated_and_one_just_before_the_checkpoint(self):
        self.rotate('os.rename("log", f"log{step}")', steps="234", once=True)
        self.assertEqual(self.logs(), {"log2": "12", "log3": "", "log4": "", "log": "3456"})

    def test_before_the_first_checkpoint(self):
        self.rotate('os.rename("log", "log.1")', once=True, last_saved=0)
        self.assertEqual(self.logs(), {"log.1": "", "log": "123456"})

    def test_another_process_copies_and_truncates_it(self):
        self.rotate('os.system("cp log log.1 && : > log")', once=True)
        self.assertEqual(self.logs(), {"log.1": "", "log": "123456"})
        self.assertEqual(self.text(".log.fdsm-cut"), "345" * 2)

    def test_another_process_compresses_it(self):
        self.rotate('os.system("mv log log.1 && gzip log.1")', once=True)
        self.assertEqual(gzip.decompress((self.folder / "log.1.gz").read_bytes()), b"")
        self.assertEqual(self.text(), "123456")

    def test_its_writer_goes_on_with_the_renamed_file(self):
        self.job(python("""
            log = open("log", "a"); block.keep_file("log")
            def write(step):
                log.write(step)
                step == "1" and os.system("mv log log.1")
                step == "3" and log.flush()
            count_to_six(block.restore(), write)
            """))
        self.assertEqual(self.text("log.1") + self.text(), "123456")

    def test_pythons_rotating_handler(self):
        self.job(python("""
            import logging.handlers
            handler = logging.handlers.RotatingFileHandler("log", maxBytes=10, backupCount=30)
            logging.basicConfig(handlers=[handler], format="%(message)s"), block.keep_file("log")
            count_to_six(block.restore(), lambda step: [logging.error(step + part) for part in "abcdefg"])
            """))
        logs = self.logs()
        lines = "".join(logs.get(f"log.{n}", "") for n in range(30, 0, -1)) + logs["log"]
        self.assertEqual(lines.split(), [step + part for step in "123456" for part in "abcdefg"])

    def test_one_that_is_put_away_between_two_runs_with_no_step_to_repeat_stays_there(self):
        code = python("""
            block.keep_file("log"); step = block.restore() + 1
            append("log", str(step)), block.checkpoint(step)
            """)
        self.job(code)
        (self.folder / "log").rename(self.folder / "log.1")
        self.job(code, "--resume")
        self.assertEqual(self.logs(), {"log.1": "1", "log": "2"})


if __name__ == "__main__":
    unittest.main()
