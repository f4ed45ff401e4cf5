"""Output that is still not right."""

import unittest

from known_issue import known_issue
from models import ModelTest, python
from user import attempt, cluster, run, socket_of


class KnownIssues(ModelTest):
    def test_a_log_that_is_made_after_a_checkpoint_and_moved_by_a_command_has_each_step_once(self):
        self.job(python("""
            def write(step):
                append("log", step), os.system(f"mv log part-{step}-$$")
            block.keep_file("log"), count_to_six(block.restore(), write)
            """))
        with known_issue("rotated-log-repeats-steps"):
            self.assertEqual("".join(map(self.text, sorted(self.folder.glob("part-*")))), "123456")

    def test_rotations_that_a_restore_leaves_end_as_with_no_fault(self):
        self.job(python("""
            names = "counted", "shifted", "self-timed", "few"
            for name in names:
                os.makedirs(name, exist_ok=True), block.keep_file(name + "/log")
            def shift(*pairs):
                for old, new in pairs:
                    os.path.exists(old) and os.rename(old, new)
                append(old, "")
            backups = ("shifted/1", "shifted/2"), ("shifted/log", "shifted/1")
            if block.restore() == 0:
                append("shifted/log", "0"), shift(*backups)
                [append(name + "/log", "1") for name in names], block.checkpoint(1)
                for step in "234":
                    shift(("few/log", "few/1")), append("few/log", step)
            else:
                append("self-timed/log", ">"), block.checkpoint(2), append("few/log", "234")
            shift(*backups), shift(("self-timed/log", "self-timed/1"))
            shift(("counted/log", "counted/%d" % len([x for x in os.listdir("counted") if x.isdigit()])))
            die_once()
            """))
        self.assertEqual(self.text("shifted/2"), "0")
        for is_right in (not (self.folder / "counted/1").exists(), "1" in self.text("self-timed/1"),
                         self.text("few/log").count("4") == 1):
            with known_issue("rotated-log-repeats-steps"):
                self.assertTrue(is_right)

    def test_a_full_log_whose_rotation_is_cut_short_gets_into_a_part(self):
        self.job(python("""
            block.keep_file("log")
            for step in range(block.restore() + 1, 4):
                if os.path.exists("log") and os.path.getsize("log"):
                    os.rename("log", "new"), append("log", ""), die_once()
                    os.system(f"cat new > part{step} && rm new")
                append("log", str(step)), block.checkpoint(step)
            """))
        with known_issue("half-done-rotation-stays"):
            self.assertEqual("".join(map(self.text, sorted(self.folder.glob("part*")))), "12")

    def test_a_second_period_is_compressed_from_a_temporary_name_before_any_step_is_told_of(self):
        status, output = attempt(*self.launcher(), *python("""
            block.keep_file("log")
            for step in range(block.restore() + 1, 3):
                append("log", str(step)), step == 1 and block.checkpoint(1)
                os.rename("log", "new"), os.system(f"gzip < new > {step}.gz; rm new"), die_once()
            """), cwd=self.folder)
        self.assertTrue(status == 0 or "not rotated a second time" in output, output)
        with known_issue("next-rotation-refused"):
            self.assertEqual(status, 0, output)

    def test_a_log_is_rotated_on_a_small_stack(self):
        model = self.build("model.c", """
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
            }""", "-Wl,-z,now")
        status, output = attempt(*self.launcher(), *model, cwd=self.folder)
        self.assertIn(status, (0, 139), output)
        with known_issue("rename-overflows-small-stack"):
            self.assertEqual(status, 0, output)

    def test_the_next_rotation_to_one_name_has_only_its_own_period(self):
        self.job(python("""
            block.keep_file("log")
            for step in range(block.restore() + 1, 3):
                append("log", str(step)), step == 1 and block.checkpoint(1)
                os.rename("log", "last"), die_once()
            """))
        with known_issue("rotation-joins-periods"):
            self.assertEqual(self.text("last"), "2")

    def test_a_rotation_just_after_a_checkpoint_stays_if_the_next_step_is_repeated(self):
        self.job(python("""
            block.keep_file("log")
            for step in range(block.restore() + 1, 3):
                append("log", str(step)), step == 2 and die_once()
                block.checkpoint(step), os.rename("log", f"part{step}")
            """))
        self.assertEqual("".join(map(self.text, sorted(self.folder.glob("part*")))), "12")
        with known_issue("rotation-joins-periods"):
            self.assertEqual(self.text("part2"), "2")

    def test_an_hdf5_file_bears_the_kill_of_a_program_that_has_not_loaded_the_library(self):
        output = self.job(python("""
            import h5py, subprocess
            if block.restore() == 0:
                h5py.File("out", "w")["saved"] = [7] * 99999; block.checkpoint(1)
                tool = "import h5py, os; file = h5py.File('out', 'a'); del file['saved'];"
                tool += "file['in its place'] = [8] * 99999; os.kill(os.getpid(), 9)"
                subprocess.run([sys.executable, "-c", tool]), die_once()
            print("it has", h5py.File("out", "a")["saved"][50000])
            """))
        with known_issue("hdf5-killed-in-a-write"):
            self.assertIn("it has 7", output)

    def test_outside_a_job_an_hdf5_file_of_the_latest_format_opens_after_a_kill(self):
        model = python("""
            import h5py
            block.restore(); file = h5py.File("out", "a", libver="latest"); block.checkpoint(1), die_once()
            """)
        with cluster(self.folder / "c", 5):
            alone = "env", f"FDSM_SOCKET={socket_of(self.folder / 'c')}", *model
            attempt(*alone, cwd=self.folder)
            status, output = attempt(*alone, cwd=self.folder)
        self.assertTrue(status == 0 or "already open for write" in output, output)
        with known_issue("lone-hdf5-mark-stays"):
            self.assertEqual(status, 0, output)

    def test_a_log_that_a_slow_pipeline_writes_has_each_step_once_or_is_refused(self):
        model = python("block.keep_file('log'); count_to_six(block.restore(), lambda x: print(x, flush=1))")
        pipeline = "sh", "-c", '"$@" | { all=$(cat); echo $all >> log; }', "sh"
        output = run(*pipeline, *self.launcher(), *model, cwd=self.folder)
        with known_issue("piped-log-not-kept"):
            self.assertTrue(self.text() == "1 2 3 4 5 6\n" or "cannot be kept" in output, self.text())

    def test_outside_a_job_a_log_is_rotated_and_written_between_the_last_checkpoint_and_an_exec(self):
        model = python("""
            block.keep_file("log"); step = block.restore() + 1
            append("log", str(step)), block.checkpoint(step), os.rename("log", f"part{step}")
            append("log", "done"), block.close(), os.execlp("true", "true")
            """)
        with cluster(self.folder / "c", 5):
            alone = "env", f"FDSM_SOCKET={socket_of(self.folder / 'c')}", *model
            run(*alone, cwd=self.folder)
            status, output = attempt(*alone, cwd=self.folder)
        self.assertTrue(status == 0 or "has been rotated" in output, output)
        with known_issue("lone-worker-rotation-refused"):
            self.assertEqual(status, 0, output)

    def test_a_heading_for_a_file_that_does_not_exist_comes_again_with_its_step(self):
        self.job(python("""
            block.keep_file("log"), block.restore()
            append("log", "1" if os.path.exists("log") else "heading,1"), die_once()
            """))
        with known_issue("kept-file-left-empty"):
            self.assertEqual(self.text(), "heading,1")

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
