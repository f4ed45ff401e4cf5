"""Hosts that are bad, gone or retired should never end or hold up a sound job."""

import os
import shlex
import signal
import sys
import unittest

from jobs import STEPPER, HostsTest, eventually, node_of_rank, rank_pid
from known_issue import known_issue
from user import FDSM, Background, attempt, cluster, run

KILLED_ON_NODE_1 = """
import fdsm, os, signal
block = fdsm.attach()
block.restore()
if "/node-1/" in os.environ["FDSM_SOCKET"]:
    os.kill(os.getpid(), signal.SIGKILL)
block.barrier()
"""


class BadHosts(HostsTest):
    def start(self, host, *words, **how):
        return self.enterContext(Background(FDSM, "run", "-n", 2, *self.where(host), *words, **how))

    def test_one_kills_every_rank_that_it_gets(self):
        self.list_hosts(5)
        program = "--max-restarts", 4, "--", sys.executable, "-c", KILLED_ON_NODE_1
        status, output = [host.finish() for host in [self.start(host, *program) for host in range(5)]][0]
        self.assertIn("restart 1", output)
        with known_issue("bad-host-ends-job"):
            self.assertEqual(status, 0)

    def test_one_loses_the_program(self):
        self.list_hosts(5)
        hosts = []
        for host in range(5):
            (tools := self.folder / f"tools-{host}").mkdir()
            (tools / "model").write_text(f'#!/bin/sh\nexec {shlex.quote(str(STEPPER))} "$@"\n')
            (tools / "model").chmod(0o755)
            environment = os.environ | {"PATH": f"{tools}:{os.environ['PATH']}"}
            hosts.append(self.start(host, "--", "model", self.stop_file, env=environment))
        hosts[0].await_line("passed")
        (self.folder / "tools-1" / "model").unlink()
        os.kill(rank_pid(self.dir_of(0), 0), signal.SIGKILL)
        hosts[0].await_line("restart 1")
        self.stop_file.touch()
        statuses = [host.finish()[0] for host in hosts]
        with known_issue("one-host-lacks-program"):
            self.assertEqual(statuses[0], 0)

    def test_one_returns_blank_after_another_was_forgotten(self):
        self.list_hosts(6)
        hosts = [self.launch(host, 2) for host in range(6)]
        hosts[0].await_line("passed")
        for host in 4, 5:
            hosts[host].process.kill()
            hosts[host].finish()
        for host in range(4):
            run(FDSM, "cluster", "forget", 5, "--yes", "--dir", self.dir_of(host))
        eventually(lambda: attempt("rm", "-r", self.dir_of(4))[0] == 0, "its folder had gone")
        hosts[4] = self.launch(4, 2)
        eventually((self.dir_of(4) / "launcher-4.job").exists, "it had joined")
        with known_issue("blank-host-forgets-nobody"):
            self.assertIn("lost = true", (self.dir_of(4) / "cluster.toml").read_text().split("[[", 1)[1])
        self.finish(*hosts[:5])

    def test_one_is_retired_under_a_running_job(self):
        self.list_hosts(6)
        hosts = [self.launch(host, 2) for host in range(6)]
        hosts[0].await_line("passed")
        for host in range(6):
            run(FDSM, "cluster", "retire", 1, "--dir", self.dir_of(host))
        os.kill(rank_pid(self.dir_of(0), 0), signal.SIGKILL)
        self.await_restart(hosts[0])
        ranks_there = [node_of_rank(self.dir_of(1), 1) for _ in self.dir_of(1).glob("rank-1.pid")]
        with known_issue("launcher-keeps-old-list"):
            self.assertEqual(ranks_there, [])
        self.finish(*hosts)

    def test_two_programs_of_one_launch_are_run_or_refused_at_once(self):
        self.enterContext(cluster(self.dir, 5))
        self.stop_file.touch()
        ranks = []
        for rank, program in enumerate([(STEPPER,), ("env", STEPPER)]):
            place = {"PMI_RANK": str(rank), "PMI_SIZE": "2", "MPI_LOCALRANKID": str(rank)}
            command = FDSM, "join", "--dir", self.dir, "--give-up-after", "8s", "--", *program, self.stop_file
            ranks.append(self.enterContext(Background(*command, env=os.environ | place)))
        output = "".join(rank.finish()[1] for rank in ranks)
        with known_issue("join-two-programs-waits"):
            self.assertNotIn("gave up", output)


if __name__ == "__main__":
    unittest.main()
