"""`--hosts`, with loopback addresses for hosts."""

import os
import shutil
import signal
import unittest

from jobs import STEPPER, HostsTest, await_death, eventually, from_outside, node_of_rank, rank_pid, steps
from user import FDSM, Argument, Background, attempt, run


class Hosts(HostsTest):
    def test_a_job_outlives_a_host_although_its_ranks_report_the_deaths_of_their_workers(self) -> None:
        self.list_hosts(5)
        driver = "--", "sh", "-c", '"$0" "$1" || exit 3', STEPPER, self.stop_file
        commands = ([FDSM, "run", "-n", 2, *self.where(host), *driver] for host in range(5))
        hosts = [self.enterContext(Background(*command)) for command in commands]
        hosts[0].await_line("passed")
        rank = rank_pid(self.dir_of(0), 0)
        # Its rank must hear of the loss first.
        hosts[0].process.send_signal(signal.SIGSTOP)
        os.waitpid(hosts[0].process.pid, os.WUNTRACED)
        hosts.pop(1).process.kill()
        try:
            await_death(rank)
        finally:
            hosts[0].process.send_signal(signal.SIGCONT)
        self.stop_file.touch()
        status, output = [host.finish() for host in hosts][0]
        self.assertEqual(status, 0, output)

    def test_a_spare_then_a_survivor_take_over_and_a_wiped_host_rejoins(self) -> None:
        self.list_hosts(6)
        hosts = [self.launch(host, 5) for host in range(6)]
        hosts[0].await_line("passed")
        hosts[2].process.kill()
        self.await_restart(hosts[0])
        self.assertEqual(node_of_rank(self.dir_of(5), 2), "node-5")
        hosts[5].process.kill()
        self.await_restart(hosts[0])
        self.assertEqual(node_of_rank(self.dir_of(1), 2), "node-1")
        shutil.rmtree(self.dir_of(2))
        hosts[2] = self.launch(2, 5)
        self.await_restart(hosts[0])
        self.assertEqual(node_of_rank(self.dir_of(2), 2), "node-2")
        self.assertIn("joining its cluster", self.finish(*hosts[:5]))

    def test_the_first_host_is_no_more_needed_than_any_other(self) -> None:
        self.shared = True
        self.list_hosts(5, slots=2)
        hosts = [self.launch(host, 8) for host in range(5)]
        hosts[0].await_line("passed")
        hosts[0].process.kill()
        self.await_restart(hosts[4])
        self.assertIn(f"host {self.prefix}1 was lost", self.finish(*hosts[1:]))

    def test_the_job_continues_after_every_host_was_killed(self) -> None:
        self.list_hosts(3)
        hosts = [self.launch(host, 3) for host in range(3)]
        hosts[0].await_line("passed")
        for host in hosts:
            host.process.kill()
        eventually(lambda: not self.survivors(), "all hosts had stopped")
        passed = max(steps("passed", hosts[0].finish()[1]))
        hosts = [self.launch(host, 3, "--continue") for host in range(3)]
        hosts[0].await_line("passed")
        self.assertGreaterEqual(steps("begins", self.finish(*hosts))[0], passed)

    def test_jobs_follow_each_other_on_a_cluster_that_stays(self) -> None:
        self.list_hosts(5)
        self.bring_up(5)
        script = "test $FDSM_RANK != 3 || exit 9; exec sleep 600"
        failing = [
            self.enterContext(Background(FDSM, "run", "-n", 5, *self.where(host), "--", "sh", "-c", script))
            for host in range(5)
        ]
        for status, output in (job.finish() for job in failing):
            self.assertEqual(status, 9, output)
            self.assertIn("rank 3 exited with status 9", output)

        hosts = [self.launch(host, 5, "--fresh", "--wait-for-hosts", "1s") for host in range(4)]
        hosts[0].await_line("passed")
        output = self.finish(*hosts)
        self.assertIn(f"host {self.prefix}5 did not arrive", output)
        self.assertEqual([int(from_outside(self.dir_of(4), "peek", node=4))], steps("ends", output))
        run(FDSM, "status", "--dir", self.dir_of(1), "--wait", 60)

    def test_nothing_is_formatted_unless_every_host_agrees(self) -> None:
        self.list_hosts(3)
        up: list[Argument] = [FDSM, "cluster", "up"]
        with Background(*up, *self.where(0)):
            self.assert_fails(1, "another cluster key", *up, *self.where(1, key="other-key"))
            self.assert_fails(1, "other options", *up, *self.where(2), "--lease", "3s")
            self.assert_fails(1, "nothing was formatted", *up, *self.where(2), "--give-up-after", "1s")
        self.assertEqual(list(self.folder.glob("*/node-*")), [])

    def test_a_folder_left_from_an_earlier_cluster_is_refused(self) -> None:
        self.list_hosts(5)
        self.bring_up(5)
        for host in range(5):
            run(FDSM, "cluster", "down", "--dir", self.dir_of(host))
            self.dir_of(host).rename(self.folder / f"earlier-{host}")
        self.bring_up(5)
        run(FDSM, "cluster", "down", "--dir", self.dir_of(2))
        up: list[Argument] = [FDSM, "cluster", "up", *self.where(2)]

        shutil.rmtree(self.dir_of(2) / "node-2")
        shutil.copytree(self.folder / "earlier-2/node-2/data", self.dir_of(2) / "node-2/data")
        self.assert_fails(1, "belongs to node 2 of cluster", *up)
        (self.dir_of(2) / "cluster.toml").unlink()
        self.assert_fails(1, "holds data but no cluster.toml", *up)
        shutil.copy(self.folder / "earlier-2/cluster.toml", self.dir_of(2))
        self.assert_fails(1, "is left from cluster", *up)

        shutil.rmtree(self.dir_of(2))
        self.assert_fails(1, "other options", *up, "--memory", "64M")
        self.assertIn("joining its cluster", run(*up))
        run(FDSM, "status", "--dir", self.dir_of(2), "--wait", 60)

    def test_a_block_in_memory_is_formatted_again_with_a_new_id(self) -> None:
        self.list_hosts(3)
        descriptions = set()
        for _ in range(2):
            self.finish(*[self.launch(host, 3, "--durability", "memory", "--fresh") for host in range(3)])
            descriptions |= {(self.dir_of(host) / "cluster.toml").read_text() for host in range(3)}
        self.assertEqual(len(descriptions), 2)

    def test_no_host_says_healthy_before_a_retired_one_is_relieved(self) -> None:
        self.list_hosts(6)
        self.bring_up(6)
        status: list[Argument] = [FDSM, "status", "--dir", self.dir_of(1)]
        run(*status, "--wait", 60)
        for host in 0, 2, 3, 4, 5:
            run(FDSM, "cluster", "retire", 5, "--dir", self.dir_of(host))
            self.assertEqual(attempt(*status)[0], 1)
        eventually(lambda: "different host lists" in attempt(*status)[1], "status named the cause")
        # As in a shared folder: the file changes, and nobody tells this host's node.
        shutil.copy(self.dir_of(0) / "cluster.toml", self.folder / "edited")
        (self.folder / "edited").replace(self.dir_of(1) / "cluster.toml")
        run(*status, "--wait", 60)
        run(FDSM, "cluster", "down", "--dir", self.dir_of(5))
        self.assertNotIn("missing", run(*status, "--wait", 60))


class Moves(HostsTest):
    shared = True

    def run_on(self, hosts):
        self.host_file.write_text("".join(f"{self.prefix}{host + 1}\n" for host in hosts))
        self.stop_file.touch()
        return [self.launch(host, 3, "--resume", "--give-up-after", "60s") for host in hosts]

    def test_a_cluster_that_moved_to_more_hosts_moves_back(self) -> None:
        self.list_hosts(7)
        begun = [steps("begins", self.finish(*self.run_on(range(count)))) for count in (3, 7, 3)]
        self.assertEqual(begun, [[0], [1], [2]])

    def test_nodes_do_not_move_away_from_their_disks(self) -> None:
        self.list_hosts(6)
        for node in range(5):
            (self.dir / f"node-{node}").mkdir(0o700, parents=True)
            (self.folder / f"disk-{node}").mkdir(0o700)
            (self.dir / f"node-{node}/data").symlink_to(self.folder / f"disk-{node}")
        self.finish(*self.run_on(range(5)))
        for status, output in [host.finish() for host in self.run_on([0, 1, 2, 3, 5])]:
            self.assertEqual(status, 1, output)
            self.assertIn("is not a host of the cluster", output)
        self.assertEqual(steps("begins", self.finish(*self.run_on(range(5)))), [1])


if __name__ == "__main__":
    unittest.main()
