"""A restore finds the right end of a kept file, and removes nobody's saved lines."""

import shutil
import unittest

from known_issue import known_issue
from models import ModelTest, python
from user import FDSM, Background, attempt, cluster, run, socket_of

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

    def test_a_ranks_next_program_goes_on_after_the_log_has_been_put_away(self):
        model = python("""
            block.keep_file("log"); step = block.restore() + 1
            append("log", str(step)), block.checkpoint(step), block.close()
            """)
        self.job(("sh", "-c", '"$@" && mv log first && "$@"', "sh", *model))
        self.assertEqual((self.text("first"), self.text()), ("1", "2"))

    def test_a_name_is_kept_again_whose_log_was_put_away_between_a_restart_and_a_checkpoint(self):
        self.job(python("""
            if block.restore() == 0:
                block.keep_file("log"), append("log", "1"), block.checkpoint(1), die_once()
            os.rename("log", "first"), block.checkpoint(2)
            block.keep_file("log"), append("log", "3"), block.checkpoint(3)
            """))
        self.assertEqual((self.text("first"), self.text()), ("1", "3"))

    def test_a_restart_that_would_rename_a_new_file_onto_the_saved_one_is_refused_until_that_is_back(self):
        code = python("""
            def write(step):
                append("log", step), step == "3" and os.system("mv log old/part")
            block.keep_file("log"), count_to_six(block.restore(), write)
            """)
        self.assertIn("has been rotated", self.job(code, status=1))
        self.assertIn("has been rotated", self.job(code, "--continue", status=1))
        (self.folder / "old/part").rename(self.folder / "log")
        self.job(code, "--continue")
        self.assertEqual((self.text("old/part"), self.text()), ("123", "456"))

    def test_a_handlers_rotations_are_taken_back_so_that_all_its_files_are_as_with_no_fault(self):
        code = python("""
            import logging.handlers
            block.keep_file(log := sys.argv[1] + "/log")
            handler = logging.handlers.RotatingFileHandler(log, maxBytes=9, backupCount=20)
            def write(step):
                for letter in "abcde":
                    handler.emit(logging.makeLogRecord({"msg": step + letter}))
            count_to_six(block.restore(), write)
            """)

        def files_after(name, *runs):
            (self.folder / name).mkdir()
            for options, status in runs:
                self.job((*code, name), *options, status=status, folder=f"c-{name}")
            self.remove("died")
            return {path.name: path.read_text() for path in (self.folder / name).glob("log*")}

        (self.folder / "died").touch()
        whole = files_after("whole", ((), 0))
        self.assertEqual(len(whole), 15)
        self.assertEqual(files_after("restarted", ((), 0)), whole)
        self.assertEqual(files_after("continued", (("--max-restarts", 0), 137), (("--continue",), 0)), whole)

    def test_so_are_those_of_two_logs_in_turn_wherever_the_kills_come(self):
        (self.folder / "shim.c").write_text("""
            int raise(int), unlinkat(int, const char*, int);
            char *getenv(const char*), *strstr(const char*, const char*);
            int unlink(const char* path) {
              const int result = unlinkat(-100, path, 0);
              return strstr(path, "old/a.1") && *getenv("FDSM_ATTEMPT") == '2' ? raise(9) : result;
            }""")
        run("cc", "-shared", "-fPIC", "shim.c", "-o", "shim.so", cwd=self.folder)
        self.assertIn("2 restarts", self.job(("env", "LD_PRELOAD=./shim.so", *python("""
            logs = "old/a", "old/b"
            for log in logs:
                block.keep_file(log)
            for step in range(block.restore() + 1, 5):
                for old, new in (".2", ".3"), (".1", ".2"), ("", ".1"):
                    for log in logs:
                        old or append(log, str(step))
                        (step, log + old) == (4, "old/b") and die_once()
                        os.path.exists(log + old) and os.rename(log + old, log + new), append(log, "")
                block.checkpoint(step)
            """))))
        self.assertEqual([self.text(f"old/{log}.{n}") for log in "ab" for n in "123"], list("432432"))

    def test_so_is_that_of_a_log_which_was_missing_at_the_checkpoint_or_is_kept_since(self):
        self.job(python("""
            def write(step):
                for name in "log", "late" + step:
                    block.keep_file(name), append(name, step)
                    os.rename(name, "old/%02d" % len(os.listdir("old")))
            step = block.restore()
            block.keep_file("log"), step and block.keep_file("late3"), count_to_six(step, write)
            """))
        self.assertEqual("".join(map(self.text, sorted(self.folder.glob("old/*")))), "112233445566")

    def test_so_is_that_of_a_log_which_the_next_attempt_keeps_only_after_a_checkpoint(self):
        self.job(python("""
            if block.restore() == 0:
                block.keep_file("log"), append("log", "1"), block.checkpoint(1)
            elif os.environ["FDSM_ATTEMPT"] == "2":
                block.checkpoint(2), os.kill(os.getpid(), 9)
            else:
                block.checkpoint(3), block.keep_file("log")
            append("log", "3"), os.rename("log", "part"), die_once()
            """))
        self.assertEqual(self.text("part"), "13")

    def test_a_log_that_a_finished_job_has_put_away_stays_there(self):
        code = python("""
            block.keep_file("log"); step = block.restore() + 1
            append("log", str(step)), step == 2 and die_once()
            block.checkpoint(step), os.rename("log", f"part{step}")
            """)
        self.job(code), self.job(("false",), "--resume", status=1), self.job(code, "--resume")
        self.assertEqual((self.text("part1"), self.text("part2")), ("1", "2"))

    def test_a_renumbered_file_of_a_like_name_stays_beside_a_rotation(self):
        self.job(python("""
            block.keep_file("out.csv")
            if block.restore() == 0:
                block.checkpoint(1), append("out_0.csv", "2"), os.rename("out_0.csv", "out_2.csv")
                append("out.csv", "2"), os.rename("out.csv", "part"), die_once()
            """))
        self.assertEqual([path.name for path in self.folder.glob("[op]*[_r]*")], ["out_2.csv"])

    def test_a_rotation_that_no_output_has_followed_is_right_whether_it_is_repeated_or_not(self):
        self.assertIn("2 restarts", self.job(python("""
            def rotate(name, step):
                name == "d" and os.path.exists(f"old/d{step}") and os.remove(f"old/d{step}")
                os.rename(name, f"old/{name}{step}")
            for name in "abd":
                block.keep_file(name)
            for step in range(block.restore() + 1, 4):
                step > 1 and (rotate("b", step - 1), rotate("d", step - 1))
                step == 2 and int(os.environ["FDSM_ATTEMPT"]) < 3 and os.kill(os.getpid(), 9)
                for name in "abd":
                    append(name, str(step))
                block.checkpoint(step), rotate("a", step)
            """)))
        parts = {path.name: path.read_text() for path in self.folder.glob("old/*")}
        self.assertEqual(parts, {name: name[1] for name in "a1 a2 a3 b1 b2 d1 d2".split()})

    def test_such_a_rotation_is_repeated_after_earlier_checkpoints_and_a_line_for_each_start(self):
        self.job(python("""
            block.keep_file("log"); attempt = int(os.environ["FDSM_ATTEMPT"])
            if block.restore() == 0:
                append("log", "1"), block.checkpoint(1), block.checkpoint_due(4)
                os.rename("log", "part"), die_once()
            if attempt == 2:
                append("log", ">"), block.checkpoint(2), block.checkpoint(3), os.kill(os.getpid(), 9)
            if attempt == 3:
                os.rename("log", "part"), append("log", "5"), block.checkpoint(5), os.kill(os.getpid(), 9)
            assert open("part").read() == "1>"
            os.rename("log", "part")
            """))
        self.assertEqual(self.text("part"), "5")

    def test_its_repeat_adds_no_second_heading_and_finds_a_log_to_give_a_new_name(self):
        self.job(python("""
            block.keep_file("a"), block.keep_file("b"); step = block.restore()
            os.path.exists("a") and os.path.getsize("a") or append("a", "heading,")
            block.checkpoint(2) if step else (append("a", "1"), append("b", "1"), block.checkpoint(1))
            os.rename("a", "part"), os.rename("b", f"old/{step}"), die_once()
            """))
        self.assertEqual((self.text("part"), self.text("old/0") + self.text("old/1")), ("heading,1", "1"))

    def test_the_next_rotation_by_way_of_a_temporary_name_is_no_repeat(self):
        self.job(python("""
            block.keep_file("a"), block.keep_file("b")
            for step in range(block.restore() + 1, 3):
                append("a", str(step)), append("b", str(step))
                block.checkpoint(1) if step == 1 else block.checkpoint_due(2)
                os.rename("a", "new"), os.rename("new", f"a{step}")
                os.rename("b", "new"), os.system(f"mv new b{step}"), die_once()
            """))
        self.assertEqual([self.text(name) for name in ("a1", "a2", "b1", "b2")], list("1212"))

    def test_a_period_with_no_output_does_not_get_the_last_ones_through_a_temporary_name(self):
        status, output = attempt(*self.launcher(), *python("""
            block.keep_file("log"); step = block.restore()
            step or (append("log", "1"), block.checkpoint(1))
            append("log", ""), os.rename("log", "new"), os.rename("new", f"part{step}"), die_once()
            """), cwd=self.folder)
        self.assertEqual("".join(map(self.text, self.folder.glob("part*"))), "1")
        with known_issue("next-rotation-refused"):
            self.assertEqual(status, 0, output)

    def test_such_a_rotation_is_not_repeated_if_its_file_has_been_compressed(self):
        output = self.job(python("""
            block.keep_file("log")
            block.restore() or (append("log", "1"), block.checkpoint(1))
            append("log", ""), os.rename("log", "part"), os.system("gzip -f part"), die_once()
            """), status=1)
        self.assertIn("is not rotated a second time", output)
        self.assertEqual(run("zcat", self.folder / "part.gz"), "1")

    def test_a_job_restarts_whose_log_has_been_rotated_past_its_last_backup(self):
        self.job(python("""
            block.keep_file("log")
            if block.restore() == 0:
                append("log", "1"), block.checkpoint(1)
            for step in "23":
                os.rename("log", "log.1"), append("log", step)
            die_once()
            """))
        self.assertEqual((self.text("log.1"), self.text()), ("2", "3"))

    def test_a_failed_jobs_rotation_is_refused_once_another_command_has_failed_too(self):
        code = python("""
            block.keep_file("log"), block.restore() or (append("log", "1"), block.checkpoint(1))
            append("log", "2"), os.rename("log", "part"), die_once()
            """)
        self.job(code, "--max-restarts", 0, status=137), self.job(("false",), "--resume", status=1)
        self.assertIn("has been rotated", self.job(code, "--resume", status=1))
        (self.folder / "part").rename(self.folder / "log")
        self.job(code, "--resume")
        self.assertEqual(self.text("part"), "12")

    def test_outside_a_job_a_rotation_stays_unless_a_failure_has_followed(self):
        model = python("""
            block.keep_file("log"); step = block.restore() + 1
            append("log", str(step)), block.checkpoint(step), append("log", ".")
            step == 2 and block.close(), os.rename("log", f"part{step}"), block.close()
            step in (2, 3) and os.execlp("true", "true"), step == 4 and sys.exit(1)
            """)
        with cluster(self.folder / "c", 5):
            alone = "env", f"FDSM_SOCKET={socket_of(self.folder / 'c')}", *model
            script = '"$@" && "$@" && "$@" && ! "$@" && ! "$@"'
            self.assertIn("has been rotated", run("sh", "-c", script, "sh", *alone, cwd=self.folder))
        self.assertEqual([self.text(f"part{step}") for step in "1234"], ["1.", "2.", "3.", "4."])

    def test_no_saved_step_is_overwritten_if_a_failed_job_goes_on_outside_one_or_the_reverse(self):
        model = python("""
            block.keep_file("log"); step = block.restore() or (append("log", "1"), block.checkpoint(1))
            append("log", "2"), os.rename("log", "part"), die_once(), append("log", "3"), block.checkpoint(3)
            """)
        with cluster(self.folder / "c", 5):
            alone = "env", f"FDSM_SOCKET={socket_of(self.folder / 'c')}", *model
            self.job(model, "--max-restarts", 0, status=137), run(*alone, cwd=self.folder)
            self.assertEqual(self.text("part"), "12")
            self.job(model, "--resume"), self.remove("died"), attempt(*alone, cwd=self.folder)
            self.assertIn("has been rotated", self.job(model, "--resume", status=1))
        self.assertEqual(self.text("part"), "32")

    def test_a_log_that_a_program_has_put_away_stays_there_if_its_job_then_fails(self):
        model = python("""
            block.keep_file("log"); step = block.restore() + 1
            append("log", str(step)), block.checkpoint(step), append("log", ".")
            os.rename("log", f"part{step}")
            """)
        self.job(("sh", "-c", '"$@"; false', "sh", *model), status=1), self.job(model, "--resume")
        self.assertEqual((self.text("part1"), self.text("part2")), ("1.", "2."))

    def test_a_failed_jobs_folder_is_copied_while_its_rotated_log_is_empty(self):
        code = python("""
            block.keep_file("out/log")
            if block.restore() == 0:
                append("out/log", "1"), os.rename("out/log", "out/part"), append("out/log", "")
                block.checkpoint(1)
            append("out/log", "2"), die_once()
            """)
        self.job(code, "--max-restarts", 0, status=137), self.move_output(), self.job(code, "--continue")
        self.assertEqual(self.text("new/log"), "2")

    def test_a_part_that_was_filed_away_before_a_repeated_rotation_stays(self):
        self.job(python("""
            block.keep_file("log")
            if block.restore() == 0:
                append("log", "1"), os.rename("log", "last"), append("log", "2"), block.checkpoint(2)
            os.rename("last", "filed"), os.rename("log", "last"), append("log", ""), die_once()
            """))
        self.assertEqual((self.text("filed"), self.text("last")), ("1", "2"))

    def test_an_empty_logs_rotation_that_cannot_be_taken_back_is_repeated_with_a_notice(self):
        for rotate in "os.system('mv log part')", "os.rename('log', 'x'), os.system('mv x part')":
            code = python(f"""
                block.keep_file("log")
                block.restore() or (append("log", ""), block.checkpoint(1))
                append("log", "2"), {rotate}, die_once()
                """)
            self.remove("died")
            self.assertIn("steps may come twice", self.job(code, "--fresh"))
            self.assertEqual(self.text("part"), "2")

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
