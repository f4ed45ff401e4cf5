"""A job never waits in silence."""

import os
import signal
import tomllib
import unittest

from jobs import STEPPER, HostsTest, node_pid, rank_pid
from user import FDSM, Background, attempt, run


class Waits(HostsTest):
    def test_ranks_that_wait_for_dead_shards_are_given_up_on(self) -> None:
        # The job record's keepers and the rank's node live, so the launcher's own calls are all answered.
        script = 'echo ready; read -r go < "$1"; exec "$0" "$1"'
        os.mkfifo(self.stop_file)
        options = "--nodes", "12", "--no-node-restart", "--give-up-after", "8s"
        with Background(*self.command(1, *options), "sh", "-c", script, STEPPER, self.stop_file) as job:
            job.await_line("ready")
            doomed = [node_pid(self.dir, node) for node in range(6, 10)]
            for number in signal.SIGSTOP, signal.SIGKILL:
                for pid in doomed:
                    os.kill(pid, number)
            self.stop_file.write_text("go\n")
            status, output = job.finish()
        self.assertEqual(status, 1, output)
        self.assertRegex(output, r"(?s) waiting for the cluster to serve: .*node 7 .*gave up .*node 7 ")

    def test_each_host_gives_up_when_nearly_half_are_gone(self) -> None:
        self.list_hosts(9)
        hosts = [self.launch(host, 9, "--give-up-after", "8s") for host in range(9)]
        hosts[0].await_line("passed")
        for host in hosts[5:]:
            host.process.kill()
        for status, output in (host.finish() for host in hosts[:5]):
            self.assertEqual(status, 1, output)
            self.assertIn("gave up", output)
        self.assertRegex(hosts[0].output, f"waiting for the cluster to serve: .*{self.prefix}[6-9]")

    def test_a_stopped_rank_is_named_and_may_go_on(self) -> None:
        job = self.start_stepper(3)
        stopped = rank_pid(self.dir, 1)
        os.kill(stopped, signal.SIGSTOP)
        job.await_line(f"waiting for rank 1 (process {stopped}), stopped")
        os.kill(stopped, signal.SIGCONT)
        job.await_line("the wait is over")
        self.assertIn("0 restarts", self.finish(job))

    def test_a_rank_that_exits_before_the_others_meet_ends_the_job(self) -> None:
        script = 'test $FDSM_RANK = 1 || exec "$0" "$@"'
        for ranks, words in (3, ()), (3, ("no-restore",)), (12, ("no-restore",)):
            command = self.command(ranks, "--nodes", 5, "--fresh")
            program = "sh", "-c", script, STEPPER, self.stop_file, *words
            self.assert_fails(1, "rank 1 exited", *command, *program)


class Limits(HostsTest):
    def test_a_limit_on_address_space_is_enough_or_is_named(self) -> None:
        self.stop_file.touch()
        limited = "sh", "-c", 'ulimit -v "$0"; exec "$@"'
        job = FDSM, "run", "-n", 2, "--size", "1G", "--", STEPPER, self.stop_file
        self.assertIn("ends at step", run(*limited, 3_000_000, *job))
        status, output = attempt(*limited, 2_000_000, *job)
        self.assertEqual(status, 1, output)
        self.assertIn("ulimit -v", output)

    def test_a_new_cluster_keeps_clear_of_the_ports_that_connections_get(self) -> None:
        if attempt("unshare", "-rn", "true")[0] != 0:
            self.skipTest("it needs user namespaces")
        script = 'echo 10000 40000 > /proc/sys/net/ipv4/ip_local_port_range && ip link set lo up && exec "$@"'
        run("unshare", "-rn", "sh", "-c", script, "sh", *self.command(1), "true")
        for host in tomllib.loads((self.dir / "cluster.toml").read_text())["host"]:
            self.assertNotIn(host["port"], range(10000, 40001))


if __name__ == "__main__":
    unittest.main()
