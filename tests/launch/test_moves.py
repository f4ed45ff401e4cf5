"""One shared folder, and other hosts each time."""

import fcntl
import os
import shutil
import unittest
from pathlib import Path

from jobs import HostsTest, eventually
from user import FDSM, Background, attempt, run

IN_MEMORY = "--durability", "memory", "--fresh"


class Moves(HostsTest):
    shared = True

    def setUp(self) -> None:
        super().setUp()
        self.list_hosts(5)
        self.addCleanup(attempt, FDSM, "cluster", "down", "--dir", self.dir)

    def allocate(self, hosts):
        self.host_file.write_text("".join(f"{self.prefix}{host + 1}\n" for host in hosts))

    def home(self, host):
        home = self.folder / f"host-{host}"
        for node in range(6):
            (home / str(node)).mkdir(mode=0o700, parents=True, exist_ok=True)
        return home

    def start(self, host, *options):
        command = FDSM, "cluster", "up", *self.where(host), "--give-up-after", "60s", *options
        return self.enterContext(Background(*command, cwd=self.home(host)))

    def serve(self, hosts, *options):
        self.allocate(hosts)
        self.await_health([self.start(host, *options) for host in hosts])

    def await_health(self, commands):
        ends = [command.finish() for command in commands]
        self.assertEqual([status for status, _ in ends], [0] * len(ends), ends)
        run(FDSM, "status", "--dir", self.dir, "--wait", 60)

    def stop(self):
        nodes = [pid.parent.name.removeprefix("node-") for pid in self.dir.glob("node-*/pid")]
        run(FDSM, "cluster", "down", "--dir", self.dir, "--node", *nodes)

    def description(self):
        return (self.dir / "cluster.toml").read_text()

    def link_data(self, target):
        self.dir.mkdir(mode=0o700)
        for node in range(5):
            (self.dir / f"node-{node}").mkdir(mode=0o700)
            (self.dir / f"node-{node}" / "data").symlink_to(f"{target}/{node}")

    def start_during_a_retire(self, *options):
        """The command reads the description while `cluster retire 5` has its turn."""
        before = self.description()
        run(FDSM, "cluster", "retire", "--dir", self.dir, 5)
        after = self.description()
        (self.dir / "cluster.toml").write_text(before)
        with open(self.dir / "cluster.lock", "w") as turn:
            fcntl.lockf(turn, fcntl.LOCK_EX)
            command = self.enterContext(Background(FDSM, "cluster", "up", "--dir", self.dir, *options))

            def waits():
                locks = [line.split() for line in Path("/proc/locks").read_text().splitlines()]
                return any("->" in lock and str(command.process.pid) in lock for lock in locks)

            eventually(lambda: waits() or self.description() != before, "the command came to write")
            self.assertEqual(self.description(), before)
            (self.dir / "cluster.toml").write_text(after)
        return command

    def test_a_new_setting_does_not_undo_a_retire(self) -> None:
        run(FDSM, "cluster", "up", "--dir", self.dir, "-n", 6, "--size", "16M")
        self.stop()
        before = self.description()
        self.assertEqual(self.start_during_a_retire("--memory", "100M").finish()[0], 0)
        self.assertIn("retired = true", self.description())
        self.assertEqual(("100M" in before, "100M" in self.description()), (False, True))

    def test_a_new_block_does_not_undo_a_retire(self) -> None:
        run(FDSM, "cluster", "up", "--dir", self.dir, "-n", 6, "--size", "16M", *IN_MEMORY)
        self.stop()
        status, output = self.start_during_a_retire("--fresh").finish()
        self.assertEqual((status, "give the command again" in output), (1, True), output)
        run(FDSM, "cluster", "up", "--dir", self.dir, "--fresh")
        self.assertIn("retired = true", self.description())

    def test_a_move_does_not_undo_a_retire(self) -> None:
        self.serve(range(6))
        self.stop()
        self.allocate(range(6, 12))
        first = self.start_during_a_retire(*self.where(6)[:-2])
        eventually(lambda: f'"{self.prefix}7"' in self.description(), "the cluster moved")
        self.await_health([first, *(self.start(host) for host in range(7, 12))])
        self.assertIn("retired = true", self.description())

    def test_a_finish_is_forgotten_when_a_backup_has_that_run_again(self) -> None:
        self.serve(range(5))
        self.stop()
        shutil.copytree(self.dir, self.folder / "backup")

        def launch(host, patience):
            rest = "-n", 2, "--wait-for-hosts", patience, "--", "true"
            return self.enterContext(Background(FDSM, "run", *self.where(host), *rest, cwd=self.folder))

        self.serve(range(5))
        ends = [job.finish() for job in [launch(host, "1s") for host in range(3)]]
        self.assertEqual([status for status, _ in ends], [0] * 3, ends)
        self.stop()
        (note,) = self.folder.glob(".fdsm-finished-*")
        shutil.rmtree(self.dir)
        (self.folder / "backup").rename(self.dir)
        self.serve(range(5))
        launch(0, "600s").await_line("the same command on")
        self.assertFalse(note.exists())

    def test_with_fresh_nodes_on_local_disks_start_over_on_new_hosts(self) -> None:
        self.link_data("/proc/self/cwd")  # Each host has a working folder of its own.
        self.serve(range(5))
        self.stop()
        self.allocate(range(6, 11))
        rest = "-n", 2, "--fresh", "--give-up-after", "60s", "--", "true"
        commands = [(FDSM, "run", *self.where(host), *rest) for host in range(6, 11)]
        jobs = [self.enterContext(Background(*command, cwd=self.home(6))) for command in commands]
        ends = [job.finish() for job in jobs]
        self.assertEqual([status for status, _ in ends], [0] * 5, ends)

    def test_a_copy_that_has_moved_is_refused_on_the_hosts_that_both_list(self) -> None:
        self.serve(range(5))
        self.stop()
        original = self.folder / "original"
        shutil.copytree(self.dir, original)
        self.serve([0, 1, 2, 3, 5])
        run(FDSM, "cluster", "down", "--dir", self.dir, "--node", 0)
        with Background(FDSM, "node", "--dir", original, "--node", 0):
            logs = original / "node-0" / "log", self.dir / "node-1" / "log"
            eventually(lambda: all("a copy of this" in log.read_text() for log in logs), "both refuse")

    def test_each_copy_draws_its_own_number_but_hosts_that_move_one_at_once_agree(self) -> None:
        self.serve(range(5))
        self.stop()
        before = self.description()
        shutil.copytree(self.dir, self.folder / "copy")

        def moved():
            self.serve(range(1, 6))
            self.stop()
            return self.description()

        first = moved()
        # As a host sees it whose lock did not reach the others.
        (self.dir / "cluster.toml").write_text(before)
        self.assertEqual(moved(), first)
        shutil.rmtree(self.dir)
        (self.folder / "copy").rename(self.dir)
        self.assertNotEqual(moved(), first)

    def test_copies_of_a_cluster_whose_move_was_cut_short_refuse_each_other(self) -> None:
        self.serve(range(5))
        self.stop()
        before = self.description()
        self.serve([0, 1, 2, 3, 5])
        self.stop()
        other = self.folder / "other"
        shutil.copytree(self.dir, other)
        (self.dir / "cluster.toml").write_text(before)
        self.serve([0, 1, 2, 4, 5])
        run(FDSM, "cluster", "down", "--dir", self.dir, "--node", 0)
        with Background(FDSM, "node", "--dir", other, "--node", 0):
            logs = other / "node-0" / "log", self.dir / "node-1" / "log"
            eventually(lambda: all("a copy of this" in log.read_text() for log in logs), "both refuse")

    def begin_a_move(self):
        """One host has moved the cluster, and no node runs yet."""
        self.serve(range(5), *IN_MEMORY)
        self.stop()
        self.allocate(range(1, 6))
        first = self.start(5, *IN_MEMORY)
        eventually(lambda: f'"{self.prefix}6"' in self.description(), "the cluster moved")
        return first, self.description()

    def start_a_rival(self):
        self.allocate(range(6, 11))
        return self.start(6, *IN_MEMORY)

    def test_a_second_allocation_is_refused_before_the_first_has_started_a_node(self) -> None:
        first, moved = self.begin_a_move()
        status, output = self.start_a_rival().finish()
        self.assertEqual((status, "is not a host" in output, self.description()), (1, True, moved), output)
        self.allocate(range(1, 6))
        self.await_health([first, *(self.start(host, *IN_MEMORY) for host in range(1, 5))])

    def test_so_it_is_where_locks_do_not_reach_other_hosts(self) -> None:
        first, _ = self.begin_a_move()
        (self.dir / "claim.lock").unlink(missing_ok=True)
        rival = self.start_a_rival()
        rival.await_line("waiting")
        self.assertNotIn(f'"{self.prefix}7"', self.description())
        self.allocate(range(1, 6))
        self.await_health([first, *(self.start(host, *IN_MEMORY) for host in range(1, 5))])
        status, output = rival.finish()
        self.assertEqual((status, "is not a host" in output), (1, True), output)

    def test_a_command_without_a_host_list_keeps_the_cluster_from_moving_too(self) -> None:
        self.serve(range(5))
        self.stop()
        before, log = self.description(), self.dir / "node-0" / "log"
        log.unlink()
        os.mkfifo(log)  # It holds the command up just before its node starts.
        with Background(FDSM, "cluster", "up", "--dir", self.dir, "--host", f"{self.prefix}1") as first:
            waits_in = Path(f"/proc/{first.process.pid}/wchan")
            eventually(lambda: waits_in.read_text() in ("wait_for_partner", "fifo_open"), "it was held up")
            log.unlink()
            self.allocate(range(6, 11))
            status, output = self.start(6, "--no-wait").finish()
        self.assertEqual((status, "is not a host" in output, self.description()), (1, True, before), output)

    def test_a_host_that_was_added_need_not_be_listed(self) -> None:
        for hosts in range(5), range(1, 6):
            self.serve(hosts)
            self.stop()
        run(FDSM, "cluster", "add", "--dir", self.dir, f"{self.prefix}7")
        before = self.description()
        self.await_health([self.start(host) for host in range(1, 7)])
        self.assertEqual(self.description(), before)

    def test_a_fresh_memory_cluster_takes_in_a_host_that_comes_first(self) -> None:
        self.serve(range(5), *IN_MEMORY)
        self.stop()
        self.allocate(range(6))
        first = self.start(5, *IN_MEMORY)
        eventually(lambda: f'"{self.prefix}6"' in self.description(), "the cluster moved")
        first.await_line("waiting")
        self.await_health([first, *(self.start(host, *IN_MEMORY) for host in range(5))])

    def test_a_fresh_memory_cluster_does_without_forgotten_hosts(self) -> None:
        self.serve(range(5), *IN_MEMORY)
        self.stop()
        run(FDSM, "cluster", "add", "--dir", self.dir, f"{self.prefix}[6-8]")
        run(FDSM, "cluster", "forget", "--dir", self.dir, 0, 1, 2, "--yes")
        self.serve(range(3, 8), *IN_MEMORY)

    def test_a_fresh_memory_cluster_has_retired_hosts_only_if_they_are_listed(self) -> None:
        self.serve(range(5), *IN_MEMORY)
        self.stop()
        run(FDSM, "cluster", "add", "--dir", self.dir, f"{self.prefix}[6-7]")
        run(FDSM, "cluster", "retire", "--dir", self.dir, 0, 1)
        self.serve(range(1, 7), *IN_MEMORY)
        self.assertNotIn(f'"{self.prefix}1"', self.description())


if __name__ == "__main__":
    unittest.main()
