"""Eight ranks on two addresses share their packets, as on two machines. wayward.cpp checks every word."""

import os
import re
import secrets
import signal
import time
from pathlib import Path

from user import BUILD, FDSM, Background, UserTest, own_subnet

WAYWARD = BUILD / "bin" / "test-wayward"


class Barriers(UserTest):
    meets_by = "barriers"

    def setUp(self):
        super().setUp()
        prefix = own_subnet()
        addresses = [f"{prefix}{number}" for number in (1, 2)]
        (self.folder / "hosts").write_text("\n".join(addresses))
        (self.folder / "key").touch(0o600)
        (self.folder / "key").write_text(secrets.token_hex(32))
        command = FDSM, "run", "-n", 8, "--size", "16M", "--tune", "shortest_trunk=1us"
        command += "--hosts", self.folder / "hosts", "--key", self.folder / "key"
        program = "--", "env", "SMALL_STRIPS=1", WAYWARD, self.meets_by, self.folder / "stop"
        self.hosts = [
            self.enterContext(Background(*command, "--host", host, "--dir", self.folder / host, *program))
            for host in addresses
        ]
        self.go_on(2)

    def go_on(self, reports):
        for _ in range(reports):
            self.hosts[0].await_line("is over")

    def porter(self):
        """The first host's: its process, and how often it has been woken."""
        ranks = dict(re.findall(r"rank (\d+) is process (\d+)", self.hosts[0].output))
        files = [(pid, file) for pid in ranks.values() for file in Path("/proc", pid).glob("task/*/status")]
        statuses = [(pid, file.read_text()) for pid, file in files]
        (pid, status), = (entry for entry in statuses if "fdsm-porter" in entry[1])
        return int(pid), int(re.search(r"^voluntary_ctxt_switches:\s*(\d+)", status, re.M)[1])

    def await_use_of_trunks(self):
        for _ in range(8):
            before = self.porter()[1]
            self.go_on(1)
            if self.porter()[1] > before + 32:
                return
        self.fail("the porter has nothing to do")

    def test_a_porter_that_is_paused_or_killed_costs_no_answer(self):
        self.await_use_of_trunks()
        for _ in range(2):
            pid = self.porter()[0]
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.1)
            os.kill(pid, signal.SIGCONT)
            self.go_on(1)
        self.await_use_of_trunks()
        os.kill(self.porter()[0], signal.SIGKILL)
        self.hosts[0].await_line("rank 0 is process")
        self.go_on(2)
        self.await_use_of_trunks()
        (self.folder / "stop").touch()
        for status, output in [host.finish() for host in self.hosts]:
            self.assertNotIn("WRONG", output)
            self.assertEqual(status, 0, output)


class Waits(Barriers):
    meets_by = "waits"
