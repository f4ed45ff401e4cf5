"""`fdsm run` on a host that is retired, and whose nodes still keep pages."""

import os
import signal
import subprocess
import unittest

from jobs import HostsTest, eventually, node_pid
from user import FDSM, run


class Retired(HostsTest):
    shared = True

    def test_a_job_resumes_after_a_host_was_retired_between_its_runs(self) -> None:
        self.list_hosts(6)
        hosts = [self.launch(host, 2) for host in range(6)]
        hosts[0].await_line("passed")
        for host in hosts:
            host.process.terminate()
        for host in hosts:
            host.finish()
        run(FDSM, "cluster", "retire", 5, "--dir", self.dir)
        hosts = [self.launch(host, 2, "--continue", "--give-up-after", "60s") for host in range(6)]
        hosts[0].await_line("passed")
        self.assertIn("is retired", hosts[5].finish()[1])
        self.assertIn("resuming", self.finish(*hosts[:5]))

    def test_a_retired_host_stays_for_one_that_is_late(self) -> None:
        self.list_hosts(8)
        hosts = [self.launch(host, 2) for host in range(8)]
        hosts[0].await_line("passed")
        self.finish(*hosts)
        run(FDSM, "cluster", "retire", 7, "--dir", self.dir)
        hosts = [self.launch(host, 2, "--resume", "--give-up-after", "90s") for host in (0, 1, 2, 3, 4, 5, 7)]
        self.assertRaises(subprocess.TimeoutExpired, hosts[-1].process.wait, 25)
        late = self.launch(6, 2, "--resume")
        hosts[0].await_line("passed")
        self.assertIn("no longer needs", hosts.pop().finish()[1])
        self.finish(*hosts, late)

    def test_three_retired_hosts_do_not_stay_for_each_other(self) -> None:
        self.list_hosts(8)
        hosts = [self.launch(host, 2) for host in range(8)]
        hosts[0].await_line("passed")
        self.finish(*hosts)
        run(FDSM, "cluster", "retire", 5, 6, 7, "--dir", self.dir)
        self.stop_file.touch()
        hosts = [self.launch(host, 2, "--resume", "--give-up-after", "60s") for host in range(8)]
        self.finish(*hosts[:5])
        for host in hosts[5:]:
            self.assertRegex(host.finish()[1], "(no longer needs|may still need) this host")

    def test_nor_does_one_stay_that_has_missed_the_others_visit_and_gets_no_note(self) -> None:
        self.list_hosts(6)
        self.stop_file.touch()
        self.finish(*[self.launch(host, 2) for host in range(6)])
        run(FDSM, "cluster", "retire", 5, "--dir", self.dir)
        retired = self.launch(5, 2)
        retired.await_line("is retired")
        eventually(lambda: os.path.exists(f"/proc/{node_pid(self.dir, 5)}"), "its node ran")
        retired.process.send_signal(signal.SIGSTOP)
        others = [self.launch(host, 2, "--resume") for host in range(5)]
        self.finish(*others)
        for note in self.folder.glob(".fdsm-*"):
            note.unlink()
        retired.process.send_signal(signal.SIGCONT)
        retired.process.wait(25)


class Needed(HostsTest):
    shared = True

    def test_a_retired_host_stays_while_the_others_run_although_some_shards_wait(self) -> None:
        self.list_hosts(6)
        hosts = [self.launch(host, 1, "--give-up-after", "200s") for host in range(6)]
        hosts[0].await_line("passed")
        run(FDSM, "status", "--dir", self.dir, "--wait", 60)

        def pause(node: int) -> None:
            os.kill(pid := node_pid(self.dir, node), signal.SIGSTOP)
            self.addCleanup(subprocess.run, ["sh", "-c", f"kill -CONT {pid}"])

        hosts[5].process.kill()
        hosts[5].finish()
        pause(4)  # So too few are left to take its seats.
        run(FDSM, "cluster", "retire", 5, "--dir", self.dir)
        retired = self.launch(5, 1, "--give-up-after", "200s")
        retired.await_line("is retired")
        self.assertRaises(subprocess.TimeoutExpired, retired.process.wait, 4)
        for node in 1, 2, 3:
            pause(node)
        self.assertRaises(subprocess.TimeoutExpired, retired.process.wait, 20)


if __name__ == "__main__":
    unittest.main()
