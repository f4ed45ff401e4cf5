"""A launcher works only with those of its own job, and a job goes on only from its own work."""

import contextlib
import os
import re
import shutil
import signal
import tomllib
import unittest
from unittest import mock

from jobs import ATTACH, AS_UNIT, SMALL, STEPPER, HostsTest, eventually, rank_pid, steps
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

    def come_back(self, *options, prefix=()):
        """Returns what a host's second launcher says, if it is refused."""
        self.list_hosts(5)
        hosts = [self.launch(host, 5, "--fresh") for host in range(5)]
        hosts[0].await_line("passed")
        hosts[4].process.kill()
        self.await_restart(hosts[0])
        rank = self.dir_of(4) / "rank-4.pid"
        rank.unlink()
        command = FDSM, "run", "-n", 5, *self.where(4), *options, "--", STEPPER, self.stop_file
        second = self.enterContext(Background(*prefix, *command))
        eventually(lambda: rank.exists() or second.process.poll(), "it was let in or refused")
        self.finish(*hosts[:4])
        status, output = second.finish()
        return output if status != 0 else ""

    def test_nor_does_a_script_that_has_gone_on_to_its_next_fresh_run(self) -> None:
        self.assertIn("leave out --fresh", self.come_back("--fresh"))

    def test_or_to_its_next_run_with_resume(self) -> None:
        self.assertIn("leave out --resume", self.come_back("--resume"))

    def test_a_host_rejoins_with_the_plain_command(self) -> None:
        self.assertEqual(self.come_back(), "")

    def test_a_systemd_unit_rejoins_with_whatever_command_it_has(self) -> None:
        self.assertEqual(self.come_back("--resume", prefix=AS_UNIT), "")

    def test_a_host_that_is_late_for_the_start_joins_with_fresh(self) -> None:
        self.list_hosts(5)
        self.bring_up(5)
        hosts = [self.launch(host, 2, "--fresh", "--wait-for-hosts", "1s") for host in range(4)]
        hosts[0].await_line("passed")
        hosts.append(self.launch(4, 2, "--fresh"))
        eventually((self.dir_of(4) / "launcher-4.job").exists, "it had joined")
        self.finish(*hosts)

    def test_a_host_whose_list_lacks_one_of_its_nodes_takes_no_part(self) -> None:
        self.list_hosts(5)
        self.bring_up(5)
        for host in range(4):
            run(FDSM, "cluster", "add", "--dir", self.dir_of(host), f"{self.prefix}5:2")

        def launch(host):
            options = "--wait-for-hosts", "15s", "--", "sh", "-c", ATTACH + "echo ran $FDSM_RANK"
            return self.enterContext(Background(FDSM, "run", "-n", 6, *self.where(host), *options))

        hosts = [launch(host) for host in range(4)]
        hosts[0].await_line("waiting for the same command")
        ends = [host.finish() for host in [launch(4), *hosts]]
        self.assertEqual(sorted(steps("ran", "".join(output for _, output in ends))), list(range(6)), ends)
        self.assertEqual([status for status, _ in ends], [1, 0, 0, 0, 0], ends)

    def test_no_lending_holds_after_a_try_without_it_was_interrupted(self) -> None:
        self.list_hosts(3)
        self.bring_up(3)
        first = self.launch(0, 2)
        first.await_line("waiting for the same command")
        first.process.terminate()
        first.finish()
        hosts = [self.launch(host, 2, "--no-lending") for host in range(3)]
        hosts[0].await_line("passed 5")
        with python_on(self.dir_of(0), 0, "print(block.counter('versions_lent'))") as outsider:
            self.assertEqual(outsider.finish(), (0, "0\n"))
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
        self.stop(self.step([1, 2, 3]))
        self.stop_file.touch()
        for status, output in [task.finish() for task in self.step([4, 5, 6], RESTART_COUNT="1")]:
            self.assertEqual(status, 1, output)
            self.assertIn(f"ask for {self.prefix}1,{self.prefix}2,{self.prefix}3", output)
        self.assertIn("resuming", self.finish(*self.step([1, 2, 3], RESTART_COUNT="2")))
        self.assertIn("from the beginning", self.finish(*self.step([4, 5, 6], RESTART_COUNT="3")))

    def leave_unfinished_without_notes(self) -> None:
        self.stop(self.step([1, 2, 3]))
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

    def give_each_host_a_home(self) -> None:
        (self.folder / "key").touch(0o600)
        (self.folder / "key").write_text(os.urandom(32).hex())
        for host in range(1, 7):
            (self.folder / f"home-{host}").mkdir(0o700)
            shutil.copy(self.folder / "key", self.folder / f"home-{host}")

    def test_a_requeued_script_begins_its_next_job_on_the_hosts_that_it_has_always_had(self) -> None:
        self.list_hosts(3)
        self.give_each_host_a_home()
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

    def stop(self, tasks: list[Background]) -> None:
        tasks[0].await_line("passed")
        for task in tasks:
            task.process.terminate()
        self.assertEqual([task.finish()[0] for task in tasks], [143] * len(tasks))

    def assert_refused(self, tasks: list[Background], words: str) -> None:
        for status, output in [task.finish() for task in tasks]:
            self.assertEqual((status, words in output, "begins" in output), (1, True, False), output)

    def test_nor_on_the_same_hosts_after_their_disks_were_cleaned(self) -> None:
        self.list_hosts(3)
        self.stop(self.step([1, 2, 3], "--continue"))
        self.stop_file.touch()
        for host in 1, 2, 3:
            shutil.rmtree(self.dir_of(host))
        for requeues in "12":
            self.assert_refused(self.step([1, 2, 3], RESTART_COUNT=requeues), "have none of its work")
        # Each host's folder has a path of its own.
        for option in "--continue", "--resume":
            tasks = self.step([1, 2, 3], option, "--wait-for-hosts", "1s", JOB_ID="8")
            self.assert_refused(tasks, "have none of its work")
        self.assertIn("begins at step 0", self.finish(*self.step([1, 2, 3], "--fresh", JOB_ID="8")))

    def test_nor_if_the_first_host_had_been_lost(self) -> None:
        self.list_hosts(5)
        hosts = 1, 2, 3, 4, 5
        first, *others = self.step(hosts, "--continue")
        first.await_line("passed")
        first.process.kill()
        eventually(lambda: any((self.dir_of(host) / "run" / "rank-0.pid").exists() for host in hosts[1:]),
                   "rank 0 moved")
        for task in others:
            task.process.terminate()
        self.assertEqual([task.finish()[0] for task in others], [143] * 4)
        self.stop_file.touch()
        for host in hosts:
            shutil.rmtree(self.dir_of(host))
        self.assert_refused(self.step(hosts, "--continue", JOB_ID="8"), "have none of its work")

    def test_nor_if_only_a_later_host_knows_its_folder(self) -> None:
        self.list_hosts(3)
        self.stop(self.step([1, 2, 3], "--continue"))
        self.stop_file.touch()
        for host in 1, 2, 3:
            shutil.rmtree(self.dir_of(host))
        with mock.patch.object(self, "dir_of", lambda i: self.folder / f"host-{3 if i == 3 else -i}"):
            self.assert_refused(self.step([1, 2, 3], "--continue", JOB_ID="8"), "have none of its work")

    def test_nor_on_other_hosts_whose_folders_are_named_after_them(self) -> None:
        self.list_hosts(6)
        with mock.patch.object(self, "dir_of", lambda host: self.folder / f"{self.prefix}{host}"):
            self.stop(self.step([1, 2, 3], "--continue"))
            self.stop_file.touch()
            self.assert_refused(self.step([4, 5, 6], "--continue", JOB_ID="8"), "would start over here")

    def test_nor_if_the_notes_could_not_be_written_when_it_began(self) -> None:
        self.list_hosts(6)
        self.stop(self.step([1, 2, 3]))
        notes = [*self.folder.glob(".fdsm-unfinished-*"), *self.folder.glob(".fdsm-last-*")]
        for note in notes:
            note.unlink(), note.mkdir()
        tasks = self.step([1, 2, 3], "--continue")
        eventually(lambda: len(list(self.folder.glob("host-*/run/rank-*.pid"))) == 2, "all ranks ran")
        for note in notes:
            note.rmdir()
        self.stop(tasks)
        self.stop_file.touch()
        self.assert_refused(self.step([4, 5, 6], RESTART_COUNT="1"), "would start over here")

    def test_but_a_job_goes_on_if_only_one_disk_was(self) -> None:
        self.list_hosts(5)
        self.stop(self.step([1, 2, 3, 4, 5]))
        shutil.rmtree(self.dir_of(1))
        self.assertIn("resuming", self.finish(*self.step([1, 2, 3, 4, 5], RESTART_COUNT="1")))

    def test_a_wiped_host_joins_although_only_some_nodes_are_numbered_as_in_its_list(self) -> None:
        self.list_hosts(5)
        self.stop(self.step([1, 2, 3, 4, 5]))
        shutil.rmtree(self.dir_of(5))
        # As after allocations in which hosts 2 and 3 have each been away, and have taken each other's places.
        for old, new in (2, 0), (3, 2), (0, 3):
            self.dir_of(old).rename(self.dir_of(new))
        for description in self.folder.glob("host-*/run/cluster.toml"):
            swapped = re.sub(r'\.([23])"', lambda host: f'.{5 - int(host[1])}"', description.read_text())
            description.write_text(swapped)
        tasks = self.step([1, 2, 3, 4], "--continue", JOB_ID="8", STEP_NODELIST=f"{self.prefix}[1-5]")
        eventually(lambda: len(list(self.folder.glob("host-*/run/node-*/socket"))) == 4, "the others ran")
        tasks += self.step([5], "--continue", JOB_ID="8", STEP_NODELIST=f"{self.prefix}[1-5]")
        eventually((self.dir_of(5) / "run/node-4/socket").exists, "the wiped host had joined")
        self.assertIn("resuming", self.finish(*tasks))

    def test_a_job_that_is_submitted_again_does_not_start_over_where_hosts_share_no_folder(self) -> None:
        self.list_hosts(6)
        self.give_each_host_a_home()
        key = "home-{}/key"
        self.stop(self.step([1, 2, 3], key=key))
        self.stop_file.touch()
        self.assert_refused(self.step([4, 5, 6], "--continue", key=key, JOB_ID="8"), "leave out --continue")
        self.assertIn("resuming", self.finish(*self.step([1, 2, 3], "--continue", key=key, JOB_ID="9")))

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
        self.assertIn("resuming", self.finish(*self.step([1, 2, 3], "--continue", JOB_ID="9")))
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
        self.assert_refused([self.launch(4, 2, "--give-up-after", "20s")], "job has finished or stopped")

    def test_a_launcher_that_sleeps_through_a_failure_ends_with_its_status(self) -> None:
        self.list_hosts(5)
        hosts = [self.launch(host, 2, "--give-up-after", "20s") for host in range(5)]
        hosts[0].await_line("passed")
        eventually((self.dir_of(4) / "launcher-4.job").exists, "it had joined")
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
        status, output = self.launch(4, 2, "--give-up-after", "20s").finish()
        self.assertEqual(status, 128 + signal.SIGUSR1, output)
        self.assertIn("while this host was away", output)
        first = self.launch(4, 2, "--continue")
        first.await_line("waiting for")
        self.assertIn("resuming", self.finish(first, *[self.launch(i, 2, "--continue") for i in range(4)]))


class Changes(HostsTest):
    def stop_after_a_checkpoint(self, *program, cwd=None):
        with Background(*self.command(1), *program, cwd=cwd) as job:
            job.await_line("passed")
        self.stop_file.touch()

    def test_the_same_command_in_another_folder_is_another_job(self) -> None:
        self.stop_after_a_checkpoint(STEPPER, self.stop_file, cwd=self.folder)
        self.assert_fails(1, "the working folder", *self.command(1, "--continue"), STEPPER, self.stop_file)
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


if __name__ == "__main__":
    unittest.main()
