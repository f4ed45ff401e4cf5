"""A restore makes the files under a prefix what they were. A single file that is rotated stops its job."""

import itertools
import os
import shutil
import sys
import unittest

from drawn_logs import files_in
from models import ModelTest, python
from user import FDSM, SOURCE, Background, attempt, cluster, run, socket_of

sys.path.append(str(SOURCE / "tests" / "job"))
import test_released  # noqa: E402

# Each run makes one step, and then leaves a part of the next.
ONE_STEP = python("""
    os.makedirs("logs", exist_ok=True), block.keep_files("logs/"); step = block.restore() + 1
    print("found", {name: open("logs/" + name).read() for name in sorted(os.listdir("logs"))})
    open("logs/state", "w").write(str(step)), append("logs/log", str(step)), block.checkpoint(step)
    open("logs/state", "w").write("x"), os.rename("logs/log", "logs/part")
    """)
# The release ran this with --max-restarts 0 to a kill or a stop, in the cluster's own folder.
ROTATES = python("""
    block.keep_files("log") if os.path.exists("upgraded") else block.keep_file("log")
    for step in range(block.restore() + 1, 7):
        append("log", str(step))
        step % 2 == 0 and os.rename("log", f"log-{step}")
        if step == int(os.environ.get("END", 0)):
            os.system(os.environ["ENDING"])
        block.checkpoint(step)
    """)
ROTATED = {"log-2": b"12", "log-4": b"34", "log-6": b"56"}


class Prefixes(ModelTest):
    def logs(self):
        return files_in(self.folder / "logs")

    def copies(self):
        return list(self.folder.glob(".*copies/copy-*"))

    def test_a_handlers_rotations_past_its_last_backup_are_as_with_no_fault(self):
        code = python("""
            import logging.handlers
            block.keep_files(log := sys.argv[1] + "/log")
            handler = logging.handlers.RotatingFileHandler(log, maxBytes=9, backupCount=int(sys.argv[2]))
            def write(step):
                for letter in "abcde":
                    handler.emit(logging.makeLogRecord({"msg": step + letter}))
            count_to_six(block.restore(), write)
            """)

        def files_after(name, backups, *runs):
            (self.folder / (name := f"{name}-{backups}")).mkdir()
            for options, status in runs:
                self.job((*code, name, backups), *options, status=status, folder=f"c-{name}")
            self.remove("died")
            return files_in(self.folder / name)

        for backups, count in (20, 15), (1, 2):
            (self.folder / "died").touch()
            whole = files_after("whole", backups, ((), 0))
            self.assertEqual(len(whole), count)
            self.assertEqual(files_after("restarted", backups, ((), 0)), whole)
            runs = (("--max-restarts", 0), 137), (("--continue",), 0)
            self.assertEqual(files_after("continued", backups, *runs), whole)

    def test_a_log_that_is_made_after_a_checkpoint_and_moved_by_a_command_has_each_step_once(self):
        self.job(python("""
            def write(step):
                append("log", step), os.system(f"mv log log-{step}-$$")
            block.keep_files("log"), count_to_six(block.restore(), write)
            """))
        self.assertEqual("".join(map(self.text, sorted(self.folder.glob("log-*")))), "123456")
        self.assertEqual([path.read_text() for path in self.folder.glob(".log.fdsm-undone/1/log-3-*")], ["3"])

    def test_a_full_log_whose_rotation_is_cut_short_gets_into_a_part(self):
        self.job(python("""
            block.keep_files("log")
            for step in range(block.restore() + 1, 4):
                if os.path.exists("log") and os.path.getsize("log"):
                    os.rename("log", "log.new"), append("log", ""), die_once()
                    os.system(f"gzip < log.new > log-{step}.gz && rm log.new")
                append("log", str(step)), block.checkpoint(step)
            """))
        self.assertEqual(run("zcat", *sorted(self.folder.glob("log-*"))), "12")

    def test_outside_a_job_it_does_not_matter_how_a_program_has_ended(self):
        with cluster(self.folder / "c", 5):
            alone = "env", f"FDSM_SOCKET={socket_of(self.folder / 'c')}", *ONE_STEP
            for ending in "block.close(), os.execlp('true', 'true')", "os.kill(os.getpid(), 9)", "":
                output = attempt(*alone[:-1], alone[-1] + ending, cwd=self.folder)[1]
        self.assertIn("found {'log': '12', 'state': '2'}", output)

    def test_links_modes_folders_and_undo_files_go_back_too_in_a_second_restore(self):
        self.job(python("""
            import subprocess
            shell = lambda line: subprocess.check_output(line, shell=True)
            picture = lambda: shell("find logs -printf '%p %y %m %l\\n' -type f -exec cat {} \\\\; | sort")
            block.keep_files("logs/"), block.restore()
            shell("mkdir -p logs/a/b logs/c; cd logs; echo 1 > a/b/f; echo 2 > g; ln -s g l; chmod 750 g c")
            block.checkpoint(1); before = picture()
            shell("cd logs; rm -r a l; ln -s c l; echo 3 > a; ln g ../twin; echo 4 >> g; mkdir c/d")
            shell("touch logs/.g.fdsm-undo")
            block.restore(); assert picture() == before, picture()
            shell("rm -r logs"), block.restore(); assert picture() == before, picture()
            """))
        self.assertEqual(self.text("twin"), "2\n4\n")

    def test_fortran_units_of_two_ranks_append_to_files_that_are_put_back(self):
        model = self.build("model.f90", """
            use fdsm
            type(fdsm_block) :: dsm
            integer(8) :: step, first
            logical :: died
            call dsm%attach(); call dsm%keep_files("log")
            open(11, file="log.a", position="append"); open(12, file="log.b", position="append")
            call dsm%restore(first)
            do step = first + 1, 4
              write(11, "(i1)") step; write(12, "(i1)") step; flush(11); flush(12); call dsm%barrier()
              inquire(file="died", exist=died); call dsm%barrier()
              if (step == 3 .and. .not. died .and. dsm%rank == 0) then
                call execute_command_line("touch died; mv log.a log.c"); call kill(getpid(), 9)
              end if
              call dsm%checkpoint(step)
            end do
            call dsm%detach()
            end""")
        self.job(model, ranks=2)
        logs = {path.name: path.read_text().split() for path in self.folder.glob("log*")}
        self.assertEqual(logs, dict.fromkeys(("log.a", "log.b"), list("11223344")))

    def test_a_cxx_stream_is_named_under_a_prefix(self):
        self.job(self.build("model.cpp", """
            #include <fdsm.hpp>
            #include <fstream>
            int main() {
              fdsm::Block block;
              std::ofstream log{"log", std::ios::app};
              block.keep_files("log"), block.keep_file("log", log);
              for (auto step = block.restore(); step++ < 4; block.checkpoint(step)) {
                log << step;
                if (step % 2 == 0) log.close(), rename("log", step == 2 ? "log.a" : "log.b");
                if (step % 2 == 0) log.open("log");
                if (step == 4) die_once();
              }
            }"""))
        self.assertEqual([self.text(name) for name in ("log.a", "log.b", "log")], ["12", "34", ""])

    def test_a_restore_that_lacks_a_copy_changes_nothing_until_the_files_are_let_go(self):
        for damage in (lambda: [copy.write_text("?") for copy in self.copies()],
                       lambda: shutil.rmtree(next(self.folder.glob(".logs*copies")))):
            self.job(ONE_STEP, "--fresh"), damage()
            before = self.logs()
            self.assertIn("fdsm let-go", self.job(ONE_STEP, "--resume", status=1))
            self.assertEqual(self.logs(), before)
            run(FDSM, "let-go", "logs", cwd=self.folder)
            self.assertIn("found {'part': '1', 'state': 'x'}", self.job(ONE_STEP, "--resume"))
            self.assertIn("found {'log': '2', 'part': '1', 'state': '2'}", self.job(ONE_STEP, "--resume"))
            shutil.rmtree(self.folder / "logs")

    def test_files_that_have_moved_need_their_copies(self):
        for name in "old", "bare":
            (self.folder / name).mkdir()
        self.job(("env", "-C", "old", *ONE_STEP))
        shutil.copytree(self.folder / "old/logs", self.folder / "bare/logs")
        self.assertIn("fdsm let-go", self.job(("env", "-C", "bare", *ONE_STEP), "--resume", status=1))
        shutil.copytree(self.folder / "old", self.folder / "new")
        self.assertIn("{'log': '1', 'state': '1'}", self.job(("env", "-C", "new", *ONE_STEP), "--resume"))

    def test_copies_do_not_pile_up(self):
        code = python("""
            block.keep_files("log"), block.restore()
            for step in range(20):
                open("log.state", "w").write(str(step)), append("log", "x"), block.checkpoint(7)
            """)
        self.job(code), self.job(code, "--fresh")
        self.assertLessEqual(len(self.copies()), 4)

    def test_an_archives_copies_keep_their_files_and_a_branch_gets_them(self):
        archived = "--archive", "a", "--keep", 4, "--resume"
        for _ in range(5):
            self.job(ONE_STEP, *archived)
        shutil.rmtree(self.folder / "c")
        self.assertIn("{'log': '12345', 'state': '5'}", self.job(ONE_STEP, *archived))
        self.job(ONE_STEP, "--resume")
        self.assertNotIn("1", [copy.read_text() for copy in self.copies()])
        branch = self.job(ONE_STEP, "--archive", "a", "--from", 3, folder="b")
        self.assertIn("{'log': '123', 'state': '3'}", branch)
        self.assertIn("{'log': '1234', 'state': '4'}", self.job(ONE_STEP, "--resume", folder="b"))
        self.assertIn("{'log': '1234567', 'state': '7'}", self.job(ONE_STEP, "--resume"))

    def test_what_could_not_be_put_back_is_refused_at_once(self):
        output = self.job(python("""
            import gzip
            def refusal(call, *arguments):
                try:
                    call(*arguments)
                except fdsm.Invalid as error:
                    return print(error)
                sys.exit(f"{arguments} was not refused")
            block.restore(), block.keep_file("out.log")
            for prefix in "", "/", "no/folder/log", "c", "out":
                refusal(block.keep_files, prefix)
            block.keep_files("log")
            with gzip.open("log.gz", "wt") as log:
                log.write("open"), refusal(block.checkpoint, 1)
            block.checkpoint(1)
            """))
        for words in "which has checkpoints", "which it includes", "within compressed data":
            self.assertIn(words, output)

    def test_ranks_whose_prefixes_overlap_take_no_checkpoint(self):
        code = python("block.keep_files(['log1', 'log10'][block.rank]), block.restore(), block.checkpoint(1)")
        self.assertIn("Let no two prefixes overlap", self.job(code, ranks=2, status=1))

    def test_only_what_is_kept_and_at_rest_is_let_go(self):
        for path in "logs", "", "/", "no/such/folder":
            self.assertNotEqual(attempt(FDSM, "let-go", path, cwd=self.folder)[0], 0)
        self.assertEqual(os.listdir(self.folder), [])
        waits = python("import time; block.keep_files('logs/'); print('keeps', flush=True); time.sleep(999)")
        with Background(*self.launcher(), *waits, cwd=self.folder) as job:
            job.await_line("keeps")
            self.assertIn("is running", attempt(FDSM, "let-go", "logs/", cwd=self.folder)[1])
            self.assertIn("is kept by another job", self.job(ONE_STEP, folder="other", status=1))


class SingleFiles(ModelTest):
    def parts(self, folder=None):
        return {path.name: path.read_bytes() for path in (folder or self.folder).glob("log*")}

    def test_a_rotation_stops_the_job_saved_and_the_upgraded_program_goes_on(self):
        self.assertRegex(self.job(ROTATES, status=75), r"(?s)by fdsm_keep_files.*stopped at step 2")
        (self.folder / "upgraded").touch()
        self.job(ROTATES, "--continue")
        self.assertEqual(self.parts(), ROTATED)

    def test_a_failure_after_a_rotation_is_refused_until_that_is_taken_back(self):
        killed = "env", "END=2", "ENDING=test -e died || { touch died; kill -9 $PPID; }", *ROTATES
        self.assertIn("fdsm let-go", self.job(killed, status=1))
        (self.folder / "upgraded").touch()
        self.assertIn("stop the job cleanly first", self.job(killed, "--continue", status=1))
        self.assertEqual(self.parts(), {"log-2": b"12"})
        (self.folder / "log-2").rename(self.folder / "log")
        self.remove("upgraded", ".log.fdsm-renamed")
        self.job(killed, "--continue", status=75)
        self.assertEqual(self.parts(), {"log-2": b"12"})

    def test_the_rotation_of_a_log_that_no_checkpoint_had_text_of_is_refused(self):
        rotations = "os.rename('log', 'part')", "os.system('mv log part')"
        rotations += ("os.system('cp log part; rm log; >log')",)
        for before, rotate in itertools.product(("0", "append('log', '')"), rotations):
            code = python(f"""
                block.keep_file("log"), block.restore() or ({before}, block.checkpoint(1))
                append("log", "2"), {rotate}, die_once()
                """)
            self.remove("died", "log")
            self.assertIn("has been rotated", self.job(code, "--fresh", status=1))
            self.assertEqual(self.text("part"), "2")

    def test_a_rename_that_fails_or_moves_another_link_is_no_rotation(self):
        self.job(python("""
            import contextlib
            block.keep_file("log"), block.restore(), append("log", "1"), os.link("log", "twin")
            with contextlib.suppress(OSError):
                os.rename("log", "no/folder")
            os.rename("twin", "other"), block.checkpoint(1)
            """))

    def test_outside_a_job_a_rotation_refuses_the_checkpoint(self):
        with cluster(self.folder / "c", 5):
            alone = "env", f"FDSM_SOCKET={socket_of(self.folder / 'c')}", *ROTATES
            status, output = attempt(*alone, cwd=self.folder)
        self.assertEqual((status, "by fdsm_keep_files" in output), (1, True), output)

    def test_a_heading_for_a_file_that_does_not_exist_comes_again_with_its_step(self):
        self.job(python("""
            block.keep_file("log"), block.restore()
            append("log", "1" if os.path.exists("log") else "heading,1"), die_once()
            """))
        self.assertEqual(self.text(), "heading,1")

    def test_a_log_is_rotated_on_a_small_stack(self):
        self.job(self.build("model.c", """
            #include <sys/mman.h>
            #include <ucontext.h>
            static void rotate(void) { _exit(rename("log", "part")); }
            int main(void) {
              fdsm_t* dsm; ucontext_t small;
              CHECK(!fdsm_attach(0, &dsm) && !fdsm_keep_file(dsm, "log") && !fclose(fopen("log", "a")));
              char* const room = mmap(0, 73728, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
              CHECK(!mprotect(room, 65536, PROT_NONE) && !getcontext(&small));
              small.uc_stack = (stack_t){room + 65536, 0, 8192}, small.uc_link = 0;
              return makecontext(&small, rotate, 0), setcontext(&small);
            }""", "-Wl,-z,now"))
        self.assertTrue((self.folder / ".log.fdsm-renamed").exists())

    def released(self, name, status):
        folder = test_released.Released.unpack(self, name)
        return folder, self.job(("env", "-C", folder, *ROTATES), "--resume", folder=folder, status=status)

    def test_a_rotating_job_that_the_release_has_stopped_goes_on_under_a_prefix(self):
        folder = test_released.Released.unpack(self, "release-rotation-stopped")
        (folder / "upgraded").touch()
        self.job(("env", "-C", folder, *ROTATES), "--resume", folder=folder)
        self.assertEqual(self.parts(folder), ROTATED)

    def test_one_that_has_failed_there_goes_on_to_its_next_rotation(self):
        folder, _ = self.released("release-rotation-saved", 75)
        self.assertEqual(self.parts(folder), {"log-2": b"12", "log-4": b"34"})

    def test_one_that_has_failed_there_just_after_a_rotation_is_refused(self):
        folder, output = self.released("release-rotation-unsaved", 1)
        self.assertIn(".log.fdsm-moves", output)
        self.assertEqual(self.parts(folder), {"log-2": b"12"})


if __name__ == "__main__":
    unittest.main()
