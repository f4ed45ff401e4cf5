"""A launcher works only with those of its own job, and a job goes on only from its own work."""

import contextlib
import os
import shutil
import signal
import sys
import tempfile
import time
import tomllib
import unittest
from unittest import mock

from jobs import SMALL, STEPPER, HostsTest, await_end_of_start, eventually, rank_pid, steps
from known_issue import known_issue
from user import BUILD, FDSM, Background, attempt, cluster, python_on, run


class Company(HostsTest):
    def test_a_launcher_of_the_next_experiment_takes_no_rank_of_this_one(self) -> None:
        self.list_hosts(5)
        hosts = [self.launch(host, 5) for host in range(5)]
        hosts[0].await_line("passed")
        hosts[4].process.kill()
        self.await_restart(hosts[0])
        command = FDSM, "run", "-n", 5, *self.where(4), "--fresh", "--", STEPPER, self.stop_file
        with Background(*command, cwd=self.folder) as stranger:
            hosts[0].await_line("passed")
            stranger.await_line("fdsm:")
            self.assertIn("another working folder", stranger.output)
        self.finish(*hosts[:4])

    def come_back(self, *words, meanwhile=lambda first_host: None, piped=False):
        """Returns what a host's second launcher says, if it is refused."""
        self.list_hosts(5)
        (self.folder / "input").write_text("1\n")
        program = "--", "sh", "-c", 'cat input $2; exec "$0" "$1"', STEPPER, self.stop_file
        values = iter("111112")

        def launch(host, *words):
            shell = ["bash", "-c", f'exec "$@" <(echo {next(values)})', "bash"] if piped else []
            command = *words, *shell, FDSM, "run", "-n", 5, *self.where(host), "--fresh", *program
            return self.enterContext(Background(*command, cwd=self.folder))

        hosts = [launch(host) for host in range(5)]
        hosts[0].await_line("passed")
        hosts[4].process.kill()
        self.await_restart(hosts[0])
        rank = self.dir_of(4) / "rank-4.pid"
        rank.unlink()
        meanwhile(hosts[0])
        second = launch(4, *words)
        eventually(lambda: rank.exists() or second.process.poll(), "it was let in or refused")
        self.finish(*hosts[:4])
        status, output = second.finish()
        return output if status == 1 else ""

    def test_nor_does_one_that_differs_only_in_its_environment(self) -> None:
        self.assertIn("$EXPERIMENT has changed", self.come_back("env", "EXPERIMENT=2"))

    def test_nor_does_one_that_has_another_pipe(self) -> None:
        self.assertIn("another /dev/fd/63", self.come_back(piped=True))

    def test_a_host_rejoins_with_fresh_from_the_same_shell(self) -> None:
        self.assertEqual(self.come_back(), "")

    def test_a_host_rejoins_with_fresh_from_another_login(self) -> None:
        self.assertEqual(self.come_back("setsid", "env", "SSH_CLIENT=another"), "")

    def test_the_next_run_is_refused_after_its_script_has_replaced_a_shared_input(self) -> None:
        def replace_input(first_host):
            (self.folder / "input").write_text("2\n")
            os.kill(rank_pid(self.dir_of(1), 1), signal.SIGKILL)
            self.await_restart(first_host)

        self.assertRegex(self.come_back(meanwhile=replace_input), "has changed while it ran|another input")

    def test_a_host_whose_list_lacks_one_of_its_nodes_takes_no_part(self) -> None:
        self.list_hosts(5)
        self.bring_up(5)
        for host in range(4):
            run(FDSM, "cluster", "add", "--dir", self.dir_of(host), f"{self.prefix}5:2")

        def launch(host):
            options = "--wait-for-hosts", "15s", "--", "sh", "-c", "echo ran $FDSM_RANK"
            return self.enterContext(Background(FDSM, "run", "-n", 6, *self.where(host), *options))

        hosts = [launch(host) for host in range(4)]
        hosts[0].await_line("waiting for the same command")
        ends = [host.finish() for host in [launch(4), *hosts]]
        self.assertEqual(sorted(steps("ran", "".join(output for _, output in ends))), list(range(6)), ends)
        self.assertEqual([status for status, _ in ends], [1, 0, 0, 0, 0], ends)

    def test_no_lending_holds_after_a_try_without_it_was_interrupted(self) -> None:
        self.list_hosts(3)
        self.bring_up(3)
        first = self.launch(0, 2, "--lending")
        first.await_line("waiting for the same command")
        first.process.terminate()
        first.finish()
        hosts = [self.launch(host, 2, "--no-lending") for host in range(3)]
        hosts[0].await_line("passed")
        with python_on(self.dir_of(0), 0, "with block.lock(2): pass") as outsider:
            self.assertEqual(outsider.finish(), (0, ""))
        self.finish(*hosts)

    def test_a_run_waits_for_all_hosts_after_one_was_stopped_while_it_gathered_them(self) -> None:
        self.list_hosts(5)
        self.bring_up(5)
        options = "--wait-for-hosts", "5m"
        first = [self.launch(host, 5, *options) for host in range(4)]
        first[0].await_line(f"waiting for the same command on {self.prefix}5")
        for host in first:
            host.process.terminate()
        self.assertEqual([host.finish()[0] for host in first], [143] * 4)
        hosts = [self.launch(host, 5, *options) for host in (0, 1, 2, 4)]
        hosts[0].await_line(" ")
        self.assertNotIn("begins", hosts[0].output)
        self.assertIn("0 restarts", self.finish(*hosts, self.launch(3, 5, *options)))


class Elsewhere(HostsTest):
    def step(self, hosts, *options, key="key", **slurm):
        """Each host's folder is on its own disk."""
        tasks = []
        for host in hosts:
            names = {"STEP_NODELIST": ",".join(f"{self.prefix}{i}" for i in hosts), "JOB_ID": "7", **slurm}
            place = "--host", f"{self.prefix}{host}", "--dir", self.dir_of(host) / "run"
            own_key = self.folder / key.format(host)
            command = FDSM, "run", "-n", 2, "--slurm", *SMALL, "--key", own_key, *place, *options
            environment = os.environ | {f"SLURM_{name}": value for name, value in names.items()}
            task = Background(*command, "--", STEPPER, self.stop_file, env=environment)
            tasks.append(self.enterContext(task))
        return tasks

    def test_a_job_that_is_requeued_on_other_hosts_does_not_start_over_unasked(self) -> None:
        self.list_hosts(6)
        tasks = self.step([1, 2, 3])
        tasks[0].await_line("passed")
        for task in tasks:
            task.process.terminate()
        self.assertEqual([task.finish()[0] for task in tasks], [143] * 3)
        self.stop_file.touch()
        for status, output in [task.finish() for task in self.step([4, 5, 6], RESTART_COUNT="1")]:
            self.assertEqual(status, 1, output)
            self.assertIn(f"ask for {self.prefix}1,{self.prefix}2,{self.prefix}3", output)
        self.assertIn("resuming", self.finish(*self.step([1, 2, 3], RESTART_COUNT="2")))
        self.assertIn("from the beginning", self.finish(*self.step([4, 5, 6], RESTART_COUNT="3")))

    def leave_unfinished_without_notes(self) -> None:
        tasks = self.step([1, 2, 3])
        tasks[0].await_line("passed")
        for task in tasks:
            task.process.terminate()
        self.assertEqual([task.finish()[0] for task in tasks], [143] * 3)
        for note in self.folder.glob(".fdsm-*"):
            note.unlink()
        self.stop_file.touch()

    def test_nor_does_it_where_hosts_share_no_folder_at_all(self) -> None:
        self.list_hosts(6)
        self.leave_unfinished_without_notes()
        ends = [task.finish() for task in self.step([4, 5, 6], RESTART_COUNT="1")]
        for status, output in ends:
            self.assertEqual(status, 1, output)
            self.assertIn("ask for those hosts", output)
        self.assertIn("resuming", self.finish(*self.step([1, 2, 3], RESTART_COUNT="2")))
        self.assertIn("begins at step 0", self.finish(*self.step([4, 5, 6], "--resume", RESTART_COUNT="3")))

    def test_a_requeued_script_begins_its_next_job_on_the_hosts_that_it_has_always_had(self) -> None:
        self.list_hosts(3)
        (self.folder / "key").touch(0o600)
        (self.folder / "key").write_text(os.urandom(32).hex())
        for host in 1, 2, 3:
            (self.folder / f"home-{host}").mkdir(0o700)
            shutil.copy(self.folder / "key", self.folder / f"home-{host}")
        for requeues in "01":
            self.finish(*self.step([1, 2, 3], key="home-{}/key", RESTART_COUNT=requeues))
            for host in 1, 2, 3:
                shutil.rmtree(self.dir_of(host))

    def submit_again(self, patience: str = "10m") -> list[tuple[int, str]]:
        """On other hosts, of which the first has a blank folder with the same path as the old first."""
        self.dir_of(1).rename(self.folder / "away")
        with mock.patch.object(self, "dir_of", lambda host: self.folder / f"host-{1 if host == 4 else host}"):
            tasks = self.step([4, 5, 6], "--give-up-after", patience, JOB_ID="8")
        ends = [task.finish() for task in tasks]
        shutil.rmtree(self.dir_of(1), ignore_errors=True)
        (self.folder / "away").rename(self.dir_of(1))
        return ends

    def test_a_job_that_is_submitted_again_does_not_start_over_where_hosts_share_no_folder(self) -> None:
        self.list_hosts(6)
        self.leave_unfinished_without_notes()
        ends = self.submit_again()
        with known_issue("other-hosts-start-over-without-shared-key-folder"):
            self.assertNotIn("begins at step 0", "".join(output for _, output in ends))

    def test_nor_where_they_share_the_working_folder_but_not_the_keys(self) -> None:
        self.list_hosts(6)
        work = self.folder / "work"
        work.mkdir()
        library = str(BUILD / "lib" / "libtest-odd-file-system.so")
        nfs = {"LD_PRELOAD": library, "ODD_TYPE": str(0x6969), "ODD_FOLDER": str(work)}
        self.enterContext(mock.patch.dict(os.environ, nfs))
        self.enterContext(contextlib.chdir(work))
        self.leave_unfinished_without_notes()
        ends = self.submit_again("5s")
        self.assertEqual([status for status, _ in ends], [1] * 3, ends)
        self.assertIn(f"ask for {self.prefix}1,{self.prefix}2,{self.prefix}3", ends[0][1])
        self.assertIn("resuming", self.finish(*self.step([1, 2, 3], JOB_ID="9")))
        self.assertEqual(list(work.glob(".fdsm-unfinished-*")), [])

    def miss_the_end(self):
        hosts = [self.launch(host, 2) for host in range(5)]
        hosts[0].await_line("passed")
        hosts[4].process.kill()
        hosts[3].await_line("was lost")
        self.finish(*hosts[:4])

    def test_a_host_that_returns_after_the_end_is_told_so(self) -> None:
        self.list_hosts(5)
        self.miss_the_end()
        self.assertIn("job has finished", self.launch(4, 2, "--give-up-after", "20s").finish()[1])

    def test_so_is_one_that_is_held_up_as_it_joins_until_the_others_have_gone(self) -> None:
        self.list_hosts(5)
        hosts = [self.launch(host, 2) for host in range(5)]
        hosts[0].await_line("passed")
        hosts[4].process.kill()
        hosts[3].await_line("was lost")
        settings = tomllib.loads((self.dir_of(0) / "cluster.toml").read_text())
        note = self.folder / f".fdsm-finished-{settings['id']}"
        os.mkfifo(note)
        late = self.launch(4, 2, "--give-up-after", "20s")
        with open(note, "w") as slow_disk:
            self.finish(*hosts[:4])
            self.assertTrue(note.is_file())
            slow_disk.write(note.read_text())
        self.assertIn("job has finished", late.finish()[1])

    def test_the_next_job_waits_for_its_hosts_although_the_last_had_lost_one(self) -> None:
        self.list_hosts(5)
        self.miss_the_end()
        first = self.launch(0, 2, "--fresh", "--wait-for-hosts", "5s")
        first.await_line("job has finished")
        self.finish(first, *[self.launch(host, 2, "--fresh") for host in range(1, 5)])

    def test_it_is_told_so_where_hosts_share_no_folder_at_all(self) -> None:
        self.list_hosts(5)
        self.miss_the_end()
        for note in self.folder.glob(".fdsm-*"):
            note.unlink()
        status, output = self.launch(4, 2, "--give-up-after", "8s").finish()
        self.assertEqual(status, 1, output)
        with known_issue("late-host-without-shared-key-folder"):
            self.assertIn("job has finished", output)

    def test_a_launcher_that_sleeps_through_a_failure_ends_with_its_status(self) -> None:
        self.list_hosts(5)
        hosts = [self.launch(host, 2, "--give-up-after", "20s") for host in range(5)]
        hosts[0].await_line("passed")
        eventually((self.dir_of(4) / "launcher-4.session").exists, "it had joined")
        hosts[4].process.send_signal(signal.SIGSTOP)
        try:
            os.kill(rank_pid(self.dir_of(0), 0), signal.SIGUSR1)
            self.assertEqual([host.finish()[0] for host in hosts[:4]], [128 + signal.SIGUSR1] * 4)
        finally:
            hosts[4].process.send_signal(signal.SIGCONT)
        status, output = hosts[4].finish()
        self.assertEqual(status, 128 + signal.SIGUSR1, output)

    def test_and_if_the_job_has_failed(self) -> None:
        self.list_hosts(5)
        hosts = [self.launch(host, 2) for host in range(5)]
        hosts[0].await_line("passed")
        hosts[4].process.kill()
        hosts[3].await_line("was lost")
        os.kill(rank_pid(self.dir_of(0), 0), signal.SIGUSR1)
        self.assertEqual([host.finish()[0] for host in hosts[:4]], [128 + signal.SIGUSR1] * 4)
        status, output = self.launch(4, 2, "--give-up-after", "8s").finish()
        self.assertNotEqual(status, 0, output)
        with known_issue("late-host-after-failure"):
            self.assertIn("while this host was away", output)


class Changes(HostsTest):
    def stop_after_a_checkpoint(self, *program, cwd=None):
        with Background(*self.command(1), *program, cwd=cwd) as job:
            job.await_line("passed")
        self.stop_file.touch()

    def test_the_same_command_in_another_folder_is_another_job(self) -> None:
        self.stop_after_a_checkpoint(STEPPER, self.stop_file, cwd=self.folder)
        self.assert_fails(1, "the working folder", *self.command(1), STEPPER, self.stop_file)
        self.assertIn("resuming", run(*self.command(1, "--resume"), STEPPER, self.stop_file))

    def test_a_job_restarts_in_a_folder_that_has_been_renamed(self) -> None:
        (self.folder / "work").mkdir()
        with Background(*self.command(2), STEPPER, self.stop_file, cwd=self.folder / "work") as job:
            job.await_line("passed")
            (self.folder / "work").rename(self.folder / "renamed")
            os.kill(rank_pid(self.dir, 1), signal.SIGKILL)
            self.await_restart(job)
            self.finish(job)

    def test_a_requeued_script_resumes_any_command_that_it_gave_only_once(self) -> None:
        def attempt_run(name, requeues, status):
            slurm = "SLURM_JOB_ID=7", f"SLURM_RESTART_COUNT={requeues}"
            program = "sh", "-c", '"$0" "$1"; exit $STATUS', STEPPER, self.stop_file, name
            return attempt("env", *slurm, f"STATUS={status}", *self.command(1, "--fresh"), *program)

        self.stop_file.touch()
        self.enterContext(cluster(self.dir, 5))
        for run_number in range(32):
            self.assertEqual(attempt_run(run_number, run_number, 3)[0], 3)
            status, output = attempt_run(run_number, run_number + 1, 0)
            self.assertEqual((status, steps("begins", output)), (0, [1]), output)
        self.assertEqual(attempt_run(5, 32, 3)[0], 3)
        self.assertIn("one of several runs", attempt_run(5, 33, 0)[1])

    def test_a_changed_python_module_is_noticed(self) -> None:
        (self.folder / "physics").mkdir()
        (self.folder / "physics/__init__.py").write_text("from . import constants\n")
        (self.folder / "physics/constants.py").write_text("g = 9.8\n")
        script = "import os, physics, sys\nos.execv(sys.argv[1], sys.argv[1:])\n"
        (self.folder / "model.py").write_text(script)
        program = sys.executable, self.folder / "model.py", STEPPER, self.stop_file
        self.stop_after_a_checkpoint(*program)
        (self.folder / "physics/constants.py").write_text("g = 1.6\n")
        self.assert_fails(1, "library or module", *self.command(1), *program)

    def test_so_is_one_however_python_finds_it(self) -> None:
        (self.folder / "src/ocean").mkdir(parents=True)
        (self.folder / "model.py").symlink_to("src/model.py")
        (self.folder / "src/model.py").write_text(
            "import os, sys\nif len(sys.argv) > 9:\n"
            "    from ocean import (  # Not run.\n        physics,\n    )\n    import solver\n"
            "os.execv(sys.argv[1], sys.argv[1:])\n"
        )
        for words, changed in [
            ([sys.executable, "-u", "-X", "utf8", "-m", "src.model"], "src/model.py"),
            ([sys.executable, "src/model.py"], "src/ocean/physics.py"),
            ([sys.executable, "model.py"], "src/ocean/physics.py"),
            ([sys.executable, "src/model.py"], "src/solver.cpython-311-x86_64-linux-gnu.so"),
            (["env", "PYTHONPATH=src/ocean", sys.executable, "src/model.py"], "src/ocean/solver.py"),
        ]:
            with self.subTest(words=words, changed=changed), open(self.folder / changed, "a") as file:
                print("# first", file=file, flush=True)
                program = *words, STEPPER, self.stop_file
                shutil.rmtree(self.dir, ignore_errors=True)
                self.stop_file.unlink(missing_ok=True)
                self.stop_after_a_checkpoint(*program, cwd=self.folder)
                print("# changed", file=file, flush=True)
                self.assertIn("has changed", attempt(*self.command(1), *program, cwd=self.folder)[1])

    def test_a_job_that_builds_its_own_module_restarts_and_resumes(self) -> None:
        (self.folder / "model.py").write_text(
            "import os, sys\nif not os.path.exists('solver.so'):\n    open('solver.so', 'w').write('built')\n"
            "if len(sys.argv) > 9:\n    import solver\nos.execv(sys.argv[1], sys.argv[1:])\n"
        )
        command = *self.command(2), sys.executable, "model.py", STEPPER, self.stop_file
        with Background(*command, cwd=self.folder) as job:
            job.await_line("passed")
            os.kill(rank_pid(self.dir, 1), signal.SIGKILL)
            self.await_restart(job)
        self.stop_file.touch()
        self.assertIn("resuming", run(*command, cwd=self.folder))

    def test_a_changed_library_is_noticed(self) -> None:
        library, model = self.folder / "libphysics.so", self.folder / "model"
        (self.folder / "model.c").write_text(
            "#include <unistd.h>\nint g(void);\nint main(int n, char** v) { g(); execv(v[1], v + 1); }"
        )

        def build_library(value):
            (self.folder / "physics.c").write_text(f"int g(void) {{ return {value}; }}")
            run("cc", "-shared", "-fPIC", self.folder / "physics.c", "-o", library)

        build_library(1)
        run("cc", self.folder / "model.c", library, "-o", model)
        self.stop_after_a_checkpoint(model, STEPPER, self.stop_file)
        build_library(2)
        self.assert_fails(1, "library or module", *self.command(1), model, STEPPER, self.stop_file)

        shutil.rmtree(self.dir)
        self.stop_file.unlink()
        run("cc", self.folder / "model.c", f"-L{self.folder}", "-lphysics", "-o", model)
        program = "env", f"LD_LIBRARY_PATH={self.folder}", model, STEPPER, self.stop_file
        self.stop_after_a_checkpoint(*program)
        build_library(3)
        self.assert_fails(1, "library or module", *self.command(1), *program)

    def test_a_changed_input_file_is_noticed(self) -> None:
        work = self.folder / "work"
        (work / "data").mkdir(parents=True)
        (work / "linked").symlink_to(self.folder / "target")
        inputs = [self.folder / "forcing", work / "namelist", work / "data/grid", work / "linked"]
        script = 'cat "$2" namelist data/grid linked; exec "$0" "$1"'
        program = "sh", "-c", script, STEPPER, self.stop_file, inputs[0]
        for file in inputs:
            file.write_text("1\n")
        self.stop_after_a_checkpoint(*program, cwd=work)
        for file in inputs:
            file.write_text("2\n")
            status, output = attempt(*self.command(1), *program, cwd=work)
            self.assertEqual(status, 1, output)
            self.assertRegex(output, f"an input has changed.*{file.name}")
            file.write_text("1\n")
        self.stop_file.unlink()
        self.stop_after_a_checkpoint(*program, cwd=work)
        inputs[1].write_text("2\n")
        self.assertIn("an input has changed", attempt(*self.command(1), *program, cwd=work)[1])
        self.assertIn("resuming", run(*self.command(1, "--resume"), *program, cwd=work))

    def test_so_it_is_after_an_attempt_whose_ranks_never_started(self) -> None:
        self.list_hosts(3)
        self.bring_up(3)
        (self.folder / "forcing").write_text("1\n")
        script = '#!/bin/sh\ncat forcing; exec "$@"\n'
        models = [self.dir_of(host) / "model" for host in range(3)]
        for model in models:
            model.write_text(script)
            model.chmod(0o700)

        def launch(host: int) -> Background:
            path = f"PATH={self.dir_of(host)}:{os.environ['PATH']}"
            command = FDSM, "run", "-n", 1, *self.where(host), "--", "model", STEPPER, self.stop_file
            return self.enterContext(Background("env", path, *command, cwd=self.folder))

        hosts = [launch(host) for host in range(3)]
        await_end_of_start(hosts[0])
        for host in hosts:
            host.process.terminate()
        self.assertNotIn(0, [host.finish()[0] for host in hosts])
        self.stop_file.touch()
        first = launch(0)
        first.await_line("waiting for the same command")
        models[0].write_text(script + "# changed\n")
        ends = [host.finish() for host in (first, launch(1), launch(2))]
        self.assertIn("the program has changed since the job started", ends[0][1])
        models[0].write_text(script)
        (self.folder / "forcing").write_text("2\n")
        ends = [host.finish() for host in [launch(host) for host in range(3)]]
        self.assertIn("It is forcing", ends[0][1])

    def run_model(self, start: str):
        """It does that after its restore, and fails after its next checkpoint."""
        code = f"import fdsm, numpy, time\nb = fdsm.attach(); step = b.restore(); time.sleep(0.5)\n{start}\n"
        program = sys.executable, "-c", code + "b.checkpoint(step + 1); exit(3)"
        return attempt(*self.command(1), *program, cwd=self.folder)[1]

    def test_so_is_one_that_is_read_after_the_restore_or_through_a_link_or_is_gone(self) -> None:
        for version in "v1", "v2", "v3":
            (self.folder / version).mkdir()
            (self.folder / version / "rate").write_text(version)
        (self.folder / "v2/case").symlink_to("../v1")
        start = "open('v2/case/rate').read()"
        self.assertIn("status 3", self.run_model(start))
        (self.folder / "v2/case").unlink()
        self.assertIn("an input has changed", self.run_model(start))
        (self.folder / "v2/case").symlink_to("../v3")
        self.assertIn("an input has changed", self.run_model(start))

    def test_so_is_one_that_stays_mapped_but_not_one_that_is_only_open(self) -> None:
        files = [self.folder / name for name in ("log", "grid")]
        for file in files:
            file.write_text("1\n")
        code = "import numpy, subprocess, sys; kept = numpy.memmap('grid', mode='r'), open('log', 'a')\n"
        program = sys.executable, "-c", code + "exit(subprocess.call(sys.argv[1:]))", STEPPER, self.stop_file
        with Background(*self.command(1), *program, cwd=self.folder) as job:
            await_end_of_start(job)
        self.stop_file.touch()
        for file in files:
            file.write_text("2\n")
        self.assertIn("It is grid", attempt(*self.command(1), *program, cwd=self.folder)[1])
        files[1].write_text("1\n")
        self.assertIn("resuming", run(*self.command(1), *program, cwd=self.folder))

    def test_an_output_that_is_written_through_a_mapping_is_no_input(self) -> None:
        with open(self.folder / "history", "wb", buffering=0) as file:
            file.write(bytes(64))
            os.fsync(file.fileno())  # Or the kernel soon cleans the page, and notes the next store.
        start = "h = numpy.memmap('history'); h[0] += 1; open('history').read(); time.sleep(0.5); h[0] += 1"
        self.run_model(start)
        self.assertIn("resuming", self.run_model(start))

    def test_nor_is_one_whose_stores_leave_its_time_as_it_was(self) -> None:
        history = self.enterContext(tempfile.NamedTemporaryFile(dir="/dev/shm"))
        history.truncate(64)
        code = """import numpy, subprocess, sys, time
history, stepper = numpy.memmap(sys.argv[1], 'u8'), subprocess.Popen(sys.argv[2:])
while stepper.poll() is None:
    history[0] += 1
    time.sleep(0.001)
exit(stepper.returncode)"""
        command = *self.command(1), sys.executable, "-c", code, history.name, STEPPER, self.stop_file
        with Background(*command, cwd=self.folder) as job:
            await_end_of_start(job)
        self.stop_file.touch()
        self.assertIn("resuming", run(*command, cwd=self.folder))

    def test_so_it_is_under_join(self) -> None:
        self.enterContext(cluster(self.dir, 5))

        def start(value):
            (self.folder / "forcing").write_text(value)
            program = "sh", "-c", 'cat forcing; exec "$0" "$1"', STEPPER, self.stop_file
            command = "SLURM_STEP_NUM_TASKS=2", FDSM, "join", "--dir", self.dir, "--", *program
            tasks = [Background("env", f"SLURM_PROCID={rank}", *command, cwd=self.folder) for rank in (0, 1)]
            return [self.enterContext(task) for task in tasks]

        tasks = start("1\n")
        tasks[0].await_line("passed")
        for task in tasks:
            task.process.terminate()
        self.assertNotIn(0, [task.finish()[0] for task in tasks])
        for status, output in [task.finish() for task in start("2\n")]:
            self.assertEqual(status, 1, output)
            self.assertIn("an input has changed", output)
        self.assertIn("resuming", self.finish(*start("1\n")))

    def test_a_slow_rank_of_join_may_write_to_a_file_that_it_has_read(self) -> None:
        self.enterContext(cluster(self.dir, 5))
        (self.folder / "note").write_text("1\n")
        self.stop_file.touch()
        script = """cat note; "$0" "$1"; test -z "$STAY" && exit
            trap 'test $FDSM_RANK = 0 || { echo told; sleep 1; echo >>note; }; exit 1' TERM
            echo ready; while sleep 0.1; do :; done"""

        def start(stay):
            program = "sh", "-c", script, STEPPER, self.stop_file
            command = stay, "SLURM_STEP_NUM_TASKS=2", FDSM, "join", "--dir", self.dir, "--", *program
            tasks = [Background("env", f"SLURM_PROCID={rank}", *command, cwd=self.folder) for rank in (0, 1)]
            return [self.enterContext(task) for task in tasks]

        tasks = start("STAY=1")
        for task in tasks:
            task.await_line("ready")
        tasks[1].process.terminate()
        tasks[1].await_line("told")
        tasks[0].process.terminate()
        self.assertNotIn(0, [task.finish()[0] for task in tasks])
        self.assertIn("resuming", self.finish(*start("STAY=")))

    def test_a_job_resumes_whatever_becomes_of_its_outputs_and_of_files_that_it_does_not_read(self) -> None:
        files = [self.folder / name for name in ("log", "state", "late", "notes")]
        for file in files:
            file.write_text("1\n")
        script = 'cat log state late; echo >>log; date +%N >new; mv new state; "$0" "$1"; echo >>late'
        program = "sh", "-c", "trap : TERM; " + script, STEPPER, self.stop_file
        self.stop_after_a_checkpoint(*program, cwd=self.folder)
        for file in files:
            file.write_text("2\n")
        self.assertIn("resuming", run(*self.command(1), *program, cwd=self.folder))


class Writers(HostsTest):
    """Whether the job or somebody else has changed a file that it read."""

    def test_a_job_resumes_if_its_launcher_died_just_as_it_first_wrote_to_a_file(self) -> None:
        (self.folder / "log").write_text("1\n")
        os.mkfifo(self.folder / "go")
        script = 'cat log; test -e "$1" || { read -r _ <go; echo >>log; echo written; } & exec "$0" "$1"'
        command = *self.command(1), "sh", "-c", script, STEPPER, self.stop_file
        with Background(*command, cwd=self.folder) as job:
            job.await_line("passed 200")
            job.process.send_signal(signal.SIGSTOP)
            os.waitpid(job.process.pid, os.WUNTRACED)
            (self.folder / "go").write_text("\n")
            job.await_line("written")
            job.process.kill()
        eventually(lambda: not self.survivors(), "the nodes had gone")
        self.stop_file.touch()
        status, output = attempt(*command, cwd=self.folder)
        self.assertTrue(status == 0 or "It is log" in output, output)
        with known_issue("own-output-taken-for-input"):
            self.assertEqual(status, 0, output)

    def test_an_input_that_is_edited_while_the_job_runs_is_noticed(self) -> None:
        (self.folder / "forcing").write_text("1\n")
        program = "sh", "-c", 'cat forcing; exec "$0" "$1"', STEPPER, self.stop_file
        with Background(*self.command(1), *program, cwd=self.folder) as job:
            job.await_line("passed")
            (self.folder / "forcing").write_text("22\n")
        self.stop_file.touch()
        status, output = attempt(*self.command(1), *program, cwd=self.folder)
        with known_issue("changed-input-file-resumes"):
            self.assertNotEqual(status, 0, output)

    def test_a_file_that_only_a_bystander_has_read_is_no_input(self) -> None:
        log = self.folder / "other.log"
        log.write_text("1\n")
        os.mkfifo(self.folder / ".go")
        time.sleep(0.05)  # Files are dated by a clock that lags by a tick.
        script = 'echo started; test -e "$1" || read -r _ <.go; exec "$0" "$1"'
        command = *self.command(1), "sh", "-c", script, STEPPER, self.stop_file
        with Background(*command, cwd=self.folder) as job:
            job.await_line("started")
            log.read_text()
            (self.folder / ".go").write_text("\n")
            await_end_of_start(job)
        log.write_text("1\n2\n")
        self.stop_file.touch()
        status, output = attempt(*command, cwd=self.folder)
        self.assertTrue(status == 0 or "It is other.log" in output, output)
        with known_issue("bystander-read-blocks-resume"):
            self.assertEqual(status, 0, output)

    def test_so_is_an_older_and_longer_one_that_is_moved_in_after_a_launcher_was_killed(self) -> None:
        (self.folder / "forcing").write_text("1\n")
        (self.folder / "variant").write_text("1\n2\n")
        command = *self.command(1), "sh", "-c", 'cat forcing; exec "$0" "$1"', STEPPER, self.stop_file
        with Background(*command, cwd=self.folder) as job:
            await_end_of_start(job)
        with Background(*command, cwd=self.folder) as job:
            job.await_line("passed")
            job.process.kill()
        eventually(lambda: not self.survivors(), "the nodes had gone")
        self.stop_file.touch()
        (self.folder / "variant").rename(self.folder / "forcing")
        self.assertIn("It is forcing", attempt(*command, cwd=self.folder)[1])

    def restart_after(self, edit: str = ":", own_edit: str = ":") -> None:
        shutil.rmtree(self.dir, ignore_errors=True)
        run("sh", "-c", "rm -f go file; mkfifo go; echo first >file; echo second >next", cwd=self.folder)
        time.sleep(0.05)  # Files are dated by a clock that lags by a tick.
        script = 'cat file; test -p go && { read -r _ <go; rm go; eval "$2"; echo written; } & exec "$0" "$1"'
        command = *self.command(1), "sh", "-c", script, STEPPER, self.stop_file, own_edit
        with Background(*command, cwd=self.folder) as job:
            await_end_of_start(job)
            run("sh", "-c", edit, cwd=self.folder)
            (self.folder / "go").write_text("\n")
            job.await_line("written")
            os.kill(rank_pid(self.dir, 0), signal.SIGKILL)
            self.await_restart(job)
            self.finish(job)

    def test_a_job_restarts_after_another_process_has_written_to_a_log_or_a_state_of_its_own(self) -> None:
        for edit in "echo day 1 done >>file", "echo another state >file":
            with self.subTest(edit):
                self.restart_after(edit)

    def test_and_after_it_has_itself_changed_a_file_without_writing_to_one(self) -> None:
        for edit in "ln -sf next file", "mv next file", "truncate -s 2 file":
            with self.subTest(edit):
                self.restart_after(own_edit=edit)


if __name__ == "__main__":
    unittest.main()
