"""One host's disk dies or hangs under a job that has spares."""

import os
import shutil
import signal
import unittest
from unittest import mock

from jobs import HostsTest, eventually, rank_pid
from user import BUILD


class BadDisks(HostsTest):
    def test_a_job_restarts_and_ends_although_one_host_has_lost_its_folder(self):
        self.list_hosts(6)
        hosts = [self.launch(host, 3) for host in range(6)]
        hosts[0].await_line("passed")
        shutil.move(self.dir_of(2), self.folder / "gone")
        self.dir_of(2).touch()
        os.kill(rank_pid(self.dir_of(1), 1), signal.SIGKILL)
        self.await_restart(hosts[0])
        self.finish(*hosts[:2], *hosts[3:])

    def test_a_job_ends_while_one_hosts_disk_hangs(self):
        self.list_hosts(6)
        hung = self.folder / "hung"
        odd = {"LD_PRELOAD": str(BUILD / "lib/libtest-odd-file-system.so"),
               "ODD_STALL": str(hung), "ODD_FROZEN": str(hung), "ODD_FOLDER": str(self.dir_of(2))}
        hosts = []
        for host in range(6):
            with mock.patch.dict(os.environ, odd if host == 2 else {}):
                hosts.append(self.launch(host, 3))
        self.addCleanup(hung.unlink, missing_ok=True)
        hosts[0].await_line("passed")
        hung.touch()
        self.stop_file.touch()
        sound = hosts[:2] + hosts[3:]
        eventually(lambda: all(host.process.poll() is not None for host in sound), "the sound hosts ended")
        self.finish(*sound)


if __name__ == "__main__":
    unittest.main()
