"""A restore finds the right end of a kept file, and removes nobody's saved lines."""

import shutil
import unittest

from models import ModelTest, python
from user import FDSM, Background, cluster, run

ONE_STEP = python("""
    block.keep_file("out/log"); step = block.restore()
    append("out/log", os.environ.get("SAVED", str(step))); block.checkpoint(step + 1)
    append("out/log", os.environ.get("UNSAVED", "x"))
    """)


class Cuts(ModelTest):
    def setUp(self):
        super().setUp()
        (self.folder / "old").mkdir()
        (self.folder / "out").symlink_to("old")

    def move_output(self, *left_behind):
        shutil.copytree(self.folder / "old", self.folder / "new", ignore=shutil.ignore_patterns(*left_behind))
        self.remove("out")
        (self.folder / "out").symlink_to("new")

    def test_a_file_behind_links_that_lead_nowhere_yet_is_cut_and_its_tail_set_aside(self):
        (self.folder / "log").symlink_to("out/link")
        (self.folder / "out/link").symlink_to("real")
        self.job(python("block.keep_file('log'); count_to_six(block.restore(), lambda x: append('log', x))"))
        self.assertEqual((self.text(), self.text("out/.real.fdsm-cut")), ("123456", "3"))

    def test_a_file_that_has_moved_without_its_note(self):
        self.job(ONE_STEP)
        self.move_output(".*")
        self.job(ONE_STEP, "--resume")
        self.assertEqual(self.text("new/log"), "01x")

    def test_a_file_that_was_empty_at_the_checkpoint_and_has_moved(self):
        self.job(("env", "SAVED=", *ONE_STEP))
        self.move_output()
        self.job(ONE_STEP, "--resume")
        self.assertEqual(self.text("new/log"), "1x")

    def test_the_higher_step_of_a_rank_that_has_gone_is_not_the_latest(self):
        code = python("""
            block.keep_file("log"); step = block.restore() or 10
            block.rank or append("log", str(step - 1)); block.checkpoint(step - 1)
            """)
        for ranks in 2, 1, 1:
            self.job(code, "--resume", ranks=ranks)
        self.assertEqual(self.text(), "987")

    def test_steps_that_a_load_has_made_a_part_of_the_checkpoint_stay(self):
        self.job(ONE_STEP)
        (self.folder / "forcing").write_bytes(b"12345678")
        self.job(python("block.array('forcing', 1, 'int64')"), "--resume")
        with cluster(self.folder / "c"):
            run(FDSM, "load", "--dir", "c", "--array", "forcing", "forcing", "--step", 2, cwd=self.folder)
        self.assertIn("another program has taken the checkpoint", self.job(ONE_STEP, "--resume"))
        self.job(ONE_STEP, "--resume")
        self.assertEqual(self.text("out/log"), "0x23x")

    def test_a_file_that_a_running_job_keeps_is_refused_to_another(self):
        waits = python("""
            import time
            block.keep_file("out/log"); print("keeps", flush=True)
            while not os.path.exists("stop"):
                time.sleep(0.02)
            """)
        with Background(*self.launcher(folder="first"), *waits, cwd=self.folder) as first:
            first.await_line("keeps")
            self.assertIn("is kept by another job", self.job(ONE_STEP, status=1))
            self.stop_file.touch()
            self.assertEqual(first.finish()[0], 0)
        self.job(ONE_STEP, "--fresh")

    def test_jobs_that_take_turns_at_a_file_cut_nothing_of_each_others(self):
        for folder, unsaved in ("a", ""), ("b", "x"), ("a", ""):
            self.job(("env", f"SAVED={folder}", f"UNSAVED={unsaved}", *ONE_STEP), "--resume", folder=folder)
        self.assertIn("has another job's output", self.job(ONE_STEP, "--resume", folder="b", status=1))
        self.assertEqual(self.text("out/log"), "abxa")

    def test_a_job_goes_on_after_several_others_of_which_the_last_has_added_nothing(self):
        for folder, saved in zip("abcdab", ["a", "b", "c", "", "a", "b"]):
            self.job(("env", f"SAVED={saved}", "UNSAVED=", *ONE_STEP), "--resume", folder=folder)
        self.assertEqual(self.text("out/log"), "abcab")

    def test_a_restart_that_would_rename_a_new_file_onto_the_saved_one_is_refused_until_that_is_back(self):
        code = python("""
            def write(step):
                append("log", step), step == "3" and os.system("mv log old/part")
            block.keep_file("log"), count_to_six(block.restore(), write)
            """)
        self.assertIn("has been rotated", self.job(code, status=1))
        self.assertIn("has been rotated", self.job(code, "--continue", status=1))
        (self.folder / "old/part").rename(self.folder / "log")
        self.job(code, "--continue", status=75), self.job(code, "--continue")
        self.assertEqual((self.text("old/part"), self.text()), ("123", "456"))

    def test_a_failed_jobs_folder_is_copied_while_its_log_is_empty(self):
        code = python("""
            block.keep_file("out/log")
            if block.restore() == 0:
                append("out/log", ""), block.checkpoint(1)
            append("out/log", "2"), die_once()
            """)
        self.job(code, "--max-restarts", 0, status=137), self.move_output(), self.job(code, "--continue")
        self.assertEqual(self.text("new/log"), "2")

    def test_a_file_that_is_kept_after_a_checkpoint_which_is_not_committed_is_cut(self):
        self.job(ONE_STEP, ranks=1)
        self.job(python("""
            import contextlib
            block.restore()
            if block.rank == 1:
                block.keep_file("spoilt"), os.mkdir("spoilt")
            with contextlib.suppress(fdsm.Invalid):
                block.checkpoint(2), sys.exit("it was not refused")
            block.rank or block.keep_file("out/log")
            """), "--resume", ranks=2)
        self.assertEqual(self.text("out/log"), "0")

    def test_a_large_tail_that_will_be_written_again_takes_no_room(self):
        self.job(python("""
            block.keep_file("log"), block.restore(), append("log", "saved"), block.checkpoint(1)
            append("log", "x" * 2_000_000), block.restore()
            """))
        self.assertEqual((self.text(), list(self.folder.glob(".*cut"))), ("saved", []))

    def test_a_gzip_file_that_another_run_has_left_open_stays_readable(self):
        code = python("""
            import gzip
            block.keep_file("log"), block.restore()
            with gzip.open("log", "at") as log:
                log.write("run,"), block.checkpoint(1), die_once()
            assert gzip.open("log", "rt").read() == "run,run,"
            """)
        self.job(code, "--max-restarts", 0, status=137)
        self.job(code, "--fresh")

    def test_ranks_keep_new_files_while_others_change_their_tables(self):
        self.job(python("""
            block.restore()
            for step in range(1, 9):
                for name in (f"out/{block.rank}-{step}-{n}" for n in range(1 + 4 * block.rank)):
                    append(name, "old"), block.keep_file(name)
                block.checkpoint(step)
            """), ranks=3)


if __name__ == "__main__":
    unittest.main()
