"""A shared folder whose file locks do not reach other hosts. No two hosts may open one node's data."""

import contextlib
import fcntl
import os
import select
import signal
import socket
import unittest
from pathlib import Path

from jobs import HostsTest, environment_of, eventually, from_outside, node_pid
from known_issue import known_issue
from user import BUILD, FDSM, Background

LUSTRE, NFS = 0x0BD00BD0, 0x6969


class LocksTest(HostsTest):
    shared = True
    file_system = LUSTRE

    def setUp(self) -> None:
        super().setUp()
        self.list_hosts(5)
        self.addCleanup(self.kill_all)
        self.serve(range(5))
        self.assertEqual(from_outside(self.dir, "poke"), "written")

    def hide_sockets(self):
        """Other hosts could not connect to them."""
        for path in self.dir.glob("node-*/socket"):
            path.unlink()

    def on(self, host):
        odd = {"ODD_TYPE": str(self.file_system), "ODD_LOCK_HOST": str(host)}
        return os.environ | odd | {"LD_PRELOAD": str(BUILD / "lib" / "libtest-odd-file-system.so")}

    def up(self, hosts, *options):
        self.host_file.write_text("".join(f"{self.prefix}{host + 1}\n" for host in hosts))
        commands = [(host, (FDSM, "cluster", "up", *self.where(host), *options)) for host in hosts]
        started = [self.enterContext(Background(*command, env=self.on(host))) for host, command in commands]
        return [command.finish() for command in started]

    def serve(self, hosts):
        ends = self.up(hosts)
        self.assertEqual([status for status, _ in ends], [0] * 5, ends)

    def signal_all(self, number):
        for pid in self.survivors():
            os.kill(pid, number)

    def kill_all(self):
        self.signal_all(signal.SIGKILL)
        eventually(lambda: not self.survivors(), "the nodes had ended")

    def start_first_elsewhere(self, **hosts):
        with self.first_elsewhere(**hosts) as command:
            return command.finish()

    def first_elsewhere(self, last=0, host=5):
        self.hide_sockets()
        description = self.dir / "cluster.toml"
        old, new = f"{self.prefix}{last + 1}", f"{self.prefix}{host + 1}"
        description.write_text(description.read_text().replace(f'{old}"', f'{new}"'))
        up = FDSM, "cluster", "up", "--dir", self.dir, "--host", new, "--no-wait"
        return Background(*up, env=self.on(host))


class LocalLocks(LocksTest):
    def test_nodes_that_are_only_silent_keep_their_data_and_killed_ones_do_not(self) -> None:
        self.hide_sockets()
        self.signal_all(signal.SIGSTOP)
        ends = self.up(range(5, 10), "--no-wait")
        self.assertEqual([status for status, _ in ends], [1] * 5, ends)
        self.assertEqual({environment_of(pid)["ODD_LOCK_HOST"] for pid in self.survivors()}, set("01234"))
        self.kill_all()
        self.serve(range(5, 10))

    def reject_connections(self):
        """To other hosts, node 0's port looks as it does behind a firewall that rejects."""
        entry = self.dir / "node-0" / "holders" / "1"
        entry.write_text(entry.read_text().replace(f" {self.prefix}1 ", f" {self.prefix}20 "))

    def test_a_move_that_was_held_up_until_the_old_hosts_ran_starts_no_node_twice(self) -> None:
        status, output = self.start_first_elsewhere()
        self.assertEqual((status, "may still run on" in output), (1, True), output)

    def test_a_node_behind_a_firewall_that_rejects_keeps_its_data(self) -> None:
        self.reject_connections()
        status, output = self.start_first_elsewhere()
        self.assertEqual((status, "may still run on" in output), (1, True), output)

    def test_one_that_is_paused_there_too_wakes_without_its_files_and_ends(self) -> None:
        self.reject_connections()
        old = node_pid(self.dir, 0)
        os.kill(old, signal.SIGSTOP)
        opened = [fd for fd in Path(f"/proc/{old}/fd").iterdir() if "/node-0/data/" in os.readlink(fd)]
        status, output = self.start_first_elsewhere()
        self.assertEqual(status, 0, output)
        self.assertEqual({fd.stat().st_nlink for fd in opened}, {0})
        os.kill(old, signal.SIGCONT)
        eventually(lambda: old not in self.survivors(), "the old node had ended")
        self.assertIn(f" {self.prefix}6 ", (self.dir / "node-0" / "holders" / "2").read_text())

    def test_a_host_that_has_no_room_for_the_copy_leaves_it_to_the_next(self) -> None:
        self.kill_all()
        log = self.dir / "node-0" / "data" / "log"
        log.with_suffix(".copy").symlink_to("/dev/full")
        with log.open() as old:
            status, output = self.start_first_elsewhere()
            self.assertEqual((status, "cannot copy" in output), (1, True), output)
            status, output = self.start_first_elsewhere(last=5, host=6)
            self.assertEqual((status, os.fstat(old.fileno()).st_nlink), (0, 0), output)

    def test_a_launcher_does_not_start_its_node_again_once_the_cluster_has_moved(self) -> None:
        with Background(FDSM, "run", "-n", 1, *self.where(0), "true", env=self.on(0)) as job:
            job.await_line("the same command on")
            description = self.dir / "cluster.toml"
            description.write_text("move = 7\n" + description.read_text())
            os.kill(node_pid(self.dir, 0), signal.SIGKILL)
            job.await_line("has moved to other hosts")


class KilledStarts(LocksTest):
    def kill_all(self):
        """Returns once their files and ports are closed too."""
        handles = [self.enterContext(open(os.pidfd_open(pid))) for pid in self.survivors()]
        for handle in handles:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(handle.fileno(), signal.SIGKILL)
            select.select([handle], [], [])

    def kill_a_host_as_it_opens_the_log_and_start_the_next(self):
        self.kill_all()
        self.addCleanup(signal.signal, signal.SIGIO, signal.signal(signal.SIGIO, signal.SIG_IGN))
        with (self.dir / "node-0" / "data" / "log").open() as log:
            fcntl.fcntl(log, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            with self.first_elsewhere():
                eventually(lambda: fcntl.fcntl(log, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "it was at the log")
                self.kill_all()
        return self.start_first_elsewhere(last=5, host=6)

    def test_a_host_that_is_killed_as_it_starts_leaves_the_data_to_the_next(self):
        status, output = self.kill_a_host_as_it_opens_the_log_and_start_the_next()
        self.assertEqual(status, 0, output)

    def test_so_does_one_that_has_lost_power(self):
        self.kill_all()
        _, address, port, _ = (self.dir / "node-0" / "holders" / "1").read_text().split()
        # A full queue drops further calls without an answer.
        self.enterContext(socket.create_server((address, int(port)), backlog=0))
        self.enterContext(socket.create_connection((address, int(port))))
        status, output = self.start_first_elsewhere()
        self.assertEqual(status, 0, output)

    def test_so_it_should_where_hosts_cache_names(self):
        self.file_system = NFS
        status, output = self.kill_a_host_as_it_opens_the_log_and_start_the_next()
        self.assertTrue(status == 0 or "may still run on" in output, output)
        with known_issue("killed-start-blocks-move"):
            self.assertEqual(status, 0)


if __name__ == "__main__":
    unittest.main()
