"""A host that comes back after the others have given it up."""

import os
import re
import signal
import unittest

from jobs import HostsTest, eventually, node_pid
from user import FDSM, attempt


class Return(HostsTest):
    def test_it_is_lost_once_and_costs_one_more_restart(self) -> None:
        count = 10
        self.list_hosts(count)
        hosts = [self.launch(host, count) for host in range(count)]
        hosts[0].await_line("passed")
        away = [hosts[-1].process.pid, node_pid(self.dir_of(count - 1), count - 1)]
        for pid in away:
            os.kill(pid, signal.SIGSTOP)
        hosts[0].await_line("restart 1")
        top = FDSM, "top", "--json", "--dir", self.dir_of(0)
        replaced = re.compile(r'"replacements": ?[1-9]')
        eventually(lambda: replaced.search(attempt(*top)[1]), "its seats had moved")
        for pid in away:
            os.kill(pid, signal.SIGCONT)
        hosts[0].await_line("restart 2")
        hosts[0].await_line("passed")
        self.stop_file.touch()
        ends = [host.finish() for host in hosts]
        said = "".join(output for _, output in ends)
        self.assertEqual([status for status, _ in ends], [0] * count, said)
        self.assertEqual((said.count(" was lost\n"), "restart 3" in said), (1, False), said)


if __name__ == "__main__":
    unittest.main()
