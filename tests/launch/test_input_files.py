"""A job does not go on with other input files, and goes on with those that it changes itself."""

import contextlib
import itertools
import os
import shutil
import signal
import sys
import unittest
from pathlib import Path

from c_program import c_program
from jobs import AS_UNIT, HostsTest, eventually, steps
from known_issue import known_issue
from user import FDSM, Background, attempt, cluster, run

# Its first argument runs before the first step of each attempt, and its second in each step.
# Rank 0 is killed once, after step 3.
MODEL = """
import fdsm, os, subprocess, sys
from pathlib import Path
block = fdsm.attach()
rank, first = block.rank, not Path("killed").exists()
step = block.restore()
exec(sys.argv[1])
for step in range(step + 1, 6):
    exec(sys.argv[2])
    block.checkpoint(step)
    if step == 3 and first:
        if rank == 0:
            Path("killed").touch(), os.system(os.environ.get("MEANWHILE", ""))
            exec(os.environ.get("END", "os.kill(os.getpid(), 9)"))
        block.barrier()
os.write(1, f"total {step}\\n".encode())
"""
# More reports than their pipe holds. Its launcher goes on only once it has come to a halt.
FLOOD = """
import os, threading, time
opened = 0
def wake():
    while (before := opened) == 0 or time.sleep(0.2) or opened != before:
        pass
    os.kill(os.getppid(), 18)
os.kill(os.getppid(), 19)
threading.Thread(target=wake).start()
for opened in range(4000):
    open("./" * 300 + "model.py").close()
open("./" * 300 + "file").close()
"""
PAUSES_ITS_LAUNCHER = """
import fdsm, os
from pathlib import Path
block = fdsm.attach()
block.restore()
os.kill(os.getppid(), 19)
while any(") T " not in one.read_text() for one in Path(f"/proc/{os.getppid()}/task").glob("*/stat")):
    pass
open("file").read()
block.set_timeout(0.5)
try:
    block.checkpoint(1)
except fdsm.Unavailable as error:
    print("it waits:", error)
os.kill(os.getppid(), 18)
"""
FSTREAM = r"""
#include <fstream>
int main() {
  fdsm_t* dsm;
  uint64_t step;
  int value = 0;
  std::fstream{"file"} >> value;
  CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_restore(dsm, &step) && !fdsm_checkpoint(dsm, step + 1));
  if (step == 0 && system("echo 3 >file") == 0) raise(SIGKILL);
}
"""
READ = "open('file').read()"
OPTIONAL = "os.path.exists('more') and open('more').read()"


class InputTest(HostsTest):
    def setUp(self):
        super().setUp()
        self.enterContext(contextlib.chdir(self.folder))
        Path("model.py").write_text(MODEL)
        Path("file").write_text("1")

    def assert_finishes(self, result, ranks=1):
        status, output = result
        self.assertEqual((status, steps("total", output)), (0, [5] * ranks), output)

    def assert_refused(self, result):
        status, output = result
        self.assertEqual((status, steps("total", output)), (1, []), output)
        self.assertIn("file has changed", output)


class OnOneHost(InputTest):
    def job(self, at_start, in_step="", meanwhile="", options=(), wrapper="", before=()):
        program = "sh", "-c", wrapper + 'exec "$@"', "sh", sys.executable, "model.py", at_start, in_step
        return attempt(*before, "env", f"MEANWHILE={meanwhile}", *self.command(1, *options), *program)

    def test_a_restart_is_refused_and_goes_on_once_the_file_is_back(self):
        self.assert_refused(self.job(READ, meanwhile="echo 2 >file"))
        self.assert_refused(self.job(READ, before=AS_UNIT))
        self.assert_finishes(self.job(READ, options=["--continue"]))
        self.assertEqual(list(self.folder.rglob(".fdsm-inputs*")), [])

    def test_so_is_one_whose_folder_was_opened_to_a_group_before_it_read_the_file(self):
        self.assert_refused(self.job(f"os.system('chmod -R g+rX .'); {READ}", meanwhile="echo 2 >file"))

    def test_so_is_one_after_a_change_that_came_before_the_launcher_had_looked(self):
        change = "os.kill(os.getppid(), 19); {}; os.system('echo 2 >file'); os.kill(os.getppid(), 18)"
        self.assert_refused(self.job(change.format(READ)))

    def test_so_is_a_unit_that_goes_on_from_an_archive(self):
        def unit(*variables):
            job = *self.command(1, "--archive", "copies"), sys.executable, "model.py", READ, ""
            return attempt(*AS_UNIT, "env", *variables, *job)

        self.assertEqual(unit("END=sys.exit(3)")[0], 3)
        for path in self.dir.iterdir():
            if not path.name.startswith(".fdsm-inputs"):
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        Path("file").write_text("2")
        self.assert_refused(unit())

    def test_so_is_one_that_was_open_for_writing_too_and_was_not_written(self):
        self.assert_refused(self.job("open('file', 'r+').read()", meanwhile="echo 2 >file"))
        program = c_program(self.folder, FSTREAM, compiler="c++")
        self.assert_refused(attempt(*self.command(1, "--fresh"), program))

    def test_one_that_was_open_for_both_counts_after_its_launcher_was_killed(self):
        job = *self.command(1), sys.executable, "model.py", "file = open('file', 'r+b', 0)", ""
        attempt(*AS_UNIT, "env", "END=os.kill(os.getppid(), 9); os.kill(os.getpid(), 9)", *job)
        eventually(lambda: not self.survivors(), "the job's processes had gone")
        Path("file").write_text("2")
        result = attempt(*AS_UNIT, *job)
        with known_issue("killed-job-forgets-open-input"):
            self.assert_refused(result)

    def test_one_that_was_left_open_for_both_counts_once_its_ranks_have_gone(self):
        def unit(in_step):
            job = *self.command(1), sys.executable, "model.py", "file = open('file', 'r+b', 0)", in_step
            return attempt(*AS_UNIT, "env", "END=os._exit(3)", *job)

        self.assertEqual(unit("")[0], 3)
        Path("file").write_text("2")
        self.assert_refused(unit(""))
        shutil.rmtree(self.dir), os.unlink("killed")
        self.assertEqual(unit("file.write(b'x')")[0], 3)
        self.assert_finishes(unit("file.write(b'x')"))

    def test_its_own_output_stays_so_although_a_restart_has_only_looked_at_it(self):
        again = "first or Path('again').exists() or (Path('again').touch(), os.kill(os.getpid(), 9))"
        write = "file = open('file', 'r+b', 0) if step in (1, 4) else file; file.write(b'x')"
        self.assert_finishes(self.job(f"open('file', 'r+').close(); {again}", write))

    def test_but_it_may_write_such_a_file_after_it_has_closed_it(self):
        for keep, write in (
            ("twin = os.dup(file.fileno())", "os.write(twin, b'x')"),
            ("import mmap; cells = mmap.mmap(file.fileno(), 0)", "cells[0] = step; cells.flush()"),
        ):
            with self.subTest(keep):
                Path("killed").unlink(missing_ok=True)
                at_start = f"file = open('file', 'r+'); {keep}; file.close()"
                self.assert_finishes(self.job(at_start, write, options=["--fresh"]))

    def test_so_is_one_whose_note_the_home_folder_has_not_taken(self):
        self.list_hosts(1)
        os.mkdir("home"), Path("home/key").touch(0o600), Path("home/key").write_text("7" * 64)
        read = f"first and os.rename('home', 'away'); {READ}"
        job = FDSM, "run", "-n", 1, *self.where(0, "home/key"), "--", sys.executable, "model.py", read, ""
        self.assert_refused(attempt("env", "MEANWHILE=echo 2 >file", *job))
        os.rename("away", "home")
        self.assert_refused(attempt(*AS_UNIT, *job))

    def test_a_note_that_cannot_be_read_is_not_an_empty_one(self):
        self.assertEqual(self.job(READ, before=["env", "END=sys.exit(3)"])[0], 3)
        note, = (path for path in self.dir.glob(".fdsm-inputs-*") if path.suffix != ".written")
        note.unlink(), note.mkdir()
        status, output = self.job(READ, before=AS_UNIT)
        self.assertEqual((status, "inputs cannot be compared" in output), (1, True), output)
        self.assert_finishes(self.job(READ, options=["--continue"]))

    def test_no_report_is_dropped_while_the_launcher_is_slow(self):
        Path("flood.py").write_text(FLOOD)
        self.assert_refused(self.job("import flood", meanwhile="echo 2 >file"))

    def test_no_step_is_taken_before_the_launcher_has_noted_the_inputs(self):
        Path("model.py").write_text(PAUSES_ITS_LAUNCHER)
        output = attempt(*self.command(1), sys.executable, "model.py")[1]
        self.assertRegex(output, "it waits: .* has not yet noted its inputs")

    @unittest.skipUnless(attempt("unshare", "-r", "true")[0] == 0, "needs user namespaces")
    def test_a_rank_in_a_container_has_inputs_too(self):
        self.assert_refused(self.job(READ, meanwhile="echo 2 >file", wrapper='set -- unshare -r "$@"; '))

    def test_a_job_may_read_its_own_output_again(self):
        for write in (
            "open('file', 'a').write('x')",
            "Path('draft').write_text(str(step)), os.rename('draft', 'file')",
            "block.keep_file('log'), Path('draft').write_text(str(step)), os.rename('draft', 'file')",
            "os.truncate('file', step)",
            "Path(str(step)).write_text(str(step)), os.unlink('file'), os.link(str(step), 'file', "
            "follow_symlinks=False)",
            "subprocess.run('echo x >>file', shell=True), open('file').read()",
        ):
            with self.subTest(write):
                Path("killed").unlink(missing_ok=True)
                self.assert_finishes(self.job(READ, write, options=["--fresh"]))

    def test_also_from_a_folder_that_it_replaces(self):
        Path("state").mkdir(), Path("state/file").write_text("0")
        swap = "os.mkdir('new'), Path('new/file').write_text(str(step)), os.rename('state', f'old{step}')"
        self.assert_finishes(self.job("open('state/file').read()", swap + ", os.rename('new', 'state')"))

    def test_a_module_that_python_has_compiled_earlier_is_an_input(self):
        Path("settings.py").write_text("DT = 1")
        run(sys.executable, "-m", "compileall", "settings.py")
        status, output = self.job("import settings", meanwhile="echo DT = 100 >settings.py")
        self.assertEqual((status, "settings.py has changed" in output), (1, True), output)

    def test_a_steering_file_that_it_polls_may_change(self):
        steer = f"step == 2 and os.system('echo 2 >file'); {READ}"
        self.assert_finishes(self.job("", steer, meanwhile="echo 33 >file"))

    def test_one_that_it_has_not_read_again_needs_the_option(self):
        self.assert_finishes(self.job(READ, meanwhile="echo 2 >file", options=["--may-change", "fil?"]))

    def test_a_wrapper_may_write_the_file_at_each_start(self):
        self.assert_finishes(self.job(READ, wrapper="echo $$ >file; export TAG=$$; "))

    def assert_appeared(self, result):
        status, output = result
        self.assertEqual((status, steps("total", output)), (1, []), output)
        self.assertIn("/more has appeared", output)

    def test_an_optional_input_that_appears_is_refused_however_it_was_sought(self):
        libc = "import ctypes; libc = ctypes.CDLL('libc.so.6'); "
        for read in (
            OPTIONAL,
            "os.access('more', os.R_OK) and open('more')",
            "try: open('more')\nexcept OSError: pass",
            libc + "libc.fopen(b'more', b'r')",
        ):
            with self.subTest(read):
                Path("killed").unlink(missing_ok=True), Path("more").unlink(missing_ok=True)
                self.assert_appeared(self.job(read, meanwhile="echo 2 >more", options=["--fresh"]))

    def test_that_refusal_lasts_until_the_file_is_gone_or_accepted(self):
        read = OPTIONAL + "; 'QUITS' in os.environ and sys.exit(3)"
        self.assert_appeared(self.job(read, meanwhile="echo 2 >more"))
        self.assert_appeared(self.job(read, before=AS_UNIT))
        os.rename("more", "aside")
        self.assertEqual(self.job(read, before=(*AS_UNIT, "env", "QUITS=1"))[0], 3)
        os.rename("aside", "more")
        self.assert_appeared(self.job(read, before=AS_UNIT))
        self.assert_finishes(self.job(read, options=["--continue"]))

    def test_a_missing_file_may_appear_if_the_job_makes_it_awaits_it_or_does_not_read_it(self):
        for at_start, in_step, meanwhile in (
            (OPTIONAL, "open('more', 'a').write('x')", ""),
            ("os.path.exists('more') or os.system('echo 1 >more'); open('more')", "", ""),
            ("os.path.exists('more')", "os.system('echo x >>more')", ""),
            ("", OPTIONAL, "echo 2 >more"),
            (f"for _ in range(7): {OPTIONAL}", "", "echo 2 >more"),
            (f"os.fork() or ({OPTIONAL}, os._exit(0)); assert os.wait()[1] == 0", "", "echo 2 >more"),
            ("", f"step in (3, 4) and {OPTIONAL}", "echo 2 >more"),
        ):
            with self.subTest((at_start, in_step)):
                Path("killed").unlink(missing_ok=True), Path("more").unlink(missing_ok=True)
                self.assert_finishes(self.job(at_start, in_step, meanwhile, options=["--fresh"]))

    def test_a_kept_file_that_a_command_writes_is_no_input(self):
        for keep, first in itertools.product(("keep_file", "keep_files"), (2, 4)):
            with self.subTest((keep, first)):
                Path("killed").unlink(missing_ok=True), Path("log").unlink(missing_ok=True)
                seek = f"os.path.exists('log'), block.{keep}('log'); step = block"
                Path("model.py").write_text(MODEL.replace("step = block", seek))
                write = f"step >= {first} and os.system('echo x >>log')"
                self.assert_finishes(self.job("", write, "echo x >>log", options=["--fresh"]))
                self.assertEqual(Path("log").read_text(), "x\n" * (6 - first))

    def test_one_that_has_appeared_and_been_read_is_compared_like_any_other(self):
        make = "os.path.exists('more') or os.system('echo 1 >more'); open('more')"
        status, output = self.job(make, meanwhile="echo 2 >more")
        self.assertEqual((status, "more has changed" in output), (1, True), output)

    def test_one_that_is_only_sought_should_count_too(self):
        status, output = self.job("print('switch', os.path.exists('more'))", meanwhile="touch more")
        with known_issue("unseen-input-changes"):
            self.assertEqual(status, 1, output)


class UnderJoin(InputTest):
    def job(self, at_start, in_step, meanwhile, *options):
        mpirun = f"{os.environ['MPIEXEC']} --allow-run-as-root --oversubscribe --bind-to none -n 2"
        command = FDSM, "join", "--dir", self.dir, "--launcher", mpirun, *options, "--"
        program = sys.executable, "model.py", at_start, in_step
        return attempt("env", f"MEANWHILE={meanwhile}", *command, *program)

    def setUp(self):
        super().setUp()
        self.enterContext(cluster(self.dir, 5))

    def test_a_file_that_any_rank_has_read_is_compared_until_the_user_accepts_it(self):
        read = f"rank == 1 and {READ}"
        self.assert_refused(self.job(read, "", "echo 2 >file"))
        self.assert_finishes(self.job(read, "", "", "--continue"), 2)

    def test_one_that_was_missing_is_too(self):
        status, output = self.job(OPTIONAL, "", "echo 2 >more")
        self.assertEqual((status, "more has appeared" in output), (1, True), output)

    def test_one_may_change_if_another_rank_writes_it_or_the_option_names_it(self):
        write = "block.barrier(); rank == 1 and open('file', 'a').write('x')"
        self.assert_finishes(self.job(f"rank == 0 and {READ}", write, ""), 2)
        Path("killed").unlink()
        self.assert_finishes(self.job(READ, "", "echo 2 >file", "--fresh", "--may-change", "file"), 2)


class OnHosts(InputTest):
    def start(self, host, at_start, in_step, **variables):
        job = FDSM, "run", "-n", 3, *self.where(host), "--wait-for-hosts", "3s", "--"
        words = (f"{name}={value}" for name, value in variables.items())
        command = *AS_UNIT, "env", *words, *job, sys.executable, "model.py", at_start, in_step
        return self.enterContext(Background(*command))

    def results(self, jobs):
        results = [job.finish() for job in jobs]
        return max(status for status, _ in results), "".join(output for _, output in results)

    def launchers(self, hosts, at_start, in_step, **variables):
        return self.results([self.start(host, at_start, in_step, **variables) for host in hosts])

    def setUp(self):
        super().setUp()
        self.list_hosts(5)

    def test_a_file_that_only_another_hosts_rank_reads_is_compared(self):
        self.assert_refused(self.launchers(range(5), f"rank == 2 and {READ}", "", MEANWHILE="echo 2 >file"))

    def test_also_when_that_host_is_gone(self):
        read = f"rank == 2 and {READ}"
        self.assertEqual(self.launchers(range(5), read, "", END="sys.exit(3)")[0], 3)
        self.bring_up(5)
        Path("file").write_text("2")
        self.assert_refused(self.launchers([0, 1, 3, 4], read, ""))

    def test_rank_zeros_are_compared_after_its_host_is_gone_although_hosts_share_no_folder(self):
        shared = self.where

        def where(host):
            (self.folder / f"home-{host}").mkdir(exist_ok=True)
            if not (own := self.folder / f"home-{host}/key").exists():
                own.touch(0o600), own.write_text("7" * 64)
            return shared(host, f"home-{host}/key")

        self.where = where
        self.bring_up(5)
        read = f"rank == 0 and {READ}"
        self.assertEqual(self.launchers(range(5), read, "", END="sys.exit(3)")[0], 3)
        Path("file").write_text("2")
        self.assert_refused(self.launchers(range(1, 5), read, ""))
        Path("file").write_text("1")
        self.assert_finishes(self.launchers(range(1, 5), read, ""), 3)

    def stop_on_a_cluster_that_stays_up(self, read):
        self.bring_up(5)
        self.where = lambda host: ["--dir", self.dir_of(host)]
        self.assertEqual(self.launchers(range(5), read, "", END="sys.exit(3)")[0], 3)
        Path("file").write_text("2")

    def test_also_if_the_job_names_no_hosts(self):
        self.stop_on_a_cluster_that_stays_up(read := f"rank == 2 and {READ}")
        self.assert_refused(self.launchers([0, 1, 3, 4], read, ""))

    def test_a_note_that_an_earlier_version_has_left_in_the_hosts_own_folder_counts(self):
        self.stop_on_a_cluster_that_stays_up(read := f"rank == 2 and {READ}")
        note, = self.folder.glob("home/fdsm/.fdsm-inputs-*-2")
        note.rename(self.dir_of(2) / note.name)
        self.assert_refused(self.launchers(range(5), read, ""))

    def test_ranks_do_not_start_elsewhere_before_the_note_of_their_last_host_is_compared(self):
        # That host's launcher is stopped, and so compares nothing itself.
        read = f"rank == 2 and (Path('launcher').write_text(str(os.getppid())), {READ})"
        drain = f"{FDSM} cluster drain --no-wait {self.prefix}3 --dir {self.dir_of(0)}"
        meanwhile = f"echo 2 >file; {drain}; kill -STOP $(cat launcher)"
        jobs = [self.start(host, read, "", MEANWHILE=meanwhile) for host in range(5)]
        try:
            while not any(words in jobs[0].output for words in ("file has changed", "total")):
                jobs[0].await_line("")
        finally:
            jobs[2].process.send_signal(signal.SIGCONT)
        self.assert_refused(self.results(jobs))

    def test_an_output_that_one_host_reads_and_another_writes_is_no_input(self):
        write = "block.barrier(); rank == 2 and open('file', 'a').write('x')"
        self.assert_finishes(self.launchers(range(5), f"rank == 0 and {READ}", write), 3)


if __name__ == "__main__":
    unittest.main()
