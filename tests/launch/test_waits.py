"""A job never waits in silence."""

import contextlib
import os
import select
import signal
import socket
import sys
import time
import tomllib
import unittest

from jobs import ATTACH, STEPPER, HostsTest, eventually, node_pid, rank_pid, steps
from user import FDSM, Background, attempt, cluster, python_on, run


class Waits(HostsTest):
    def test_ranks_that_wait_for_dead_shards_are_given_up_on(self) -> None:
        # The job record's keepers and the rank's node live, so the launcher's own calls are all answered.
        script = 'echo ready; read -r go < "$1"; exec "$0" "$1"'
        os.mkfifo(self.stop_file)
        options = "--nodes", "12", "--no-node-restart", "--give-up-after", "8s"
        with Background(*self.command(1, *options), "sh", "-c", script, STEPPER, self.stop_file) as job:
            job.await_line("ready")
            doomed = [node_pid(self.dir, node) for node in range(5, 12, 2)]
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

    def test_hosts_do_not_bury_missing_keepers_in_questions(self) -> None:
        # Keepers that are only slow count as missing too, and each question costs them a handshake.
        self.list_hosts(9)
        hosts = [self.launch(host, 9, "--give-up-after", "8s") for host in range(9)]
        hosts[0].await_line("passed")
        listed = tomllib.loads((self.dir_of(0) / "cluster.toml").read_text())["host"]
        began = time.monotonic()
        for host in hosts[5:]:
            host.process.kill()
        stand_ins = []

        def stand_in_for(place) -> bool:
            with contextlib.suppress(OSError):
                server = socket.create_server((place["address"], place["port"]), backlog=1024)
                stand_ins.append(self.enterContext(server))
                return True
            return False

        for place in listed[5:]:
            eventually(lambda place=place: stand_in_for(place), "the port was free")
        questions = 0
        while any(host.process.poll() is None for host in hosts[:5]):
            for server in select.select(stand_ins, [], [], 0.1)[0]:
                with server.accept()[0] as caller, contextlib.suppress(OSError):
                    caller.settimeout(1)
                    questions += caller.recv(8)[6:] == b"\xff\xff"  # The greeting of one who is no node.
        self.assertGreater(questions, 0)
        self.assertLess(questions, 60 + 5 * (time.monotonic() - began))

    def test_a_suspended_launcher_is_named_and_may_go_on(self) -> None:
        self.list_hosts(3)
        hosts = [self.launch(host, 3) for host in range(3)]
        hosts[0].await_line("passed")
        hosts[2].process.send_signal(signal.SIGSTOP)
        self.addCleanup(hosts[2].process.send_signal, signal.SIGCONT)
        self.stop_file.touch()
        hosts[0].await_line(f"waiting for the launcher on {self.prefix}3")
        hosts[2].process.send_signal(signal.SIGCONT)
        self.finish(*hosts)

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

    def test_a_rank_that_finishes_long_before_the_others_causes_no_warning(self) -> None:
        run(*self.command(3), "sh", "-c", ATTACH + "test $FDSM_RANK = 1 || sleep 2")
        self.assertNotIn("ending rank", (self.dir / "node-1" / "log").read_text())


class Suspension(HostsTest):
    def suspend_a_launcher(self, host: int, ranks: int, *program) -> None:
        """The ranks work for longer than it would take to notice the launcher and give up on it."""
        self.list_hosts(5)
        options = "--give-up-after", "8s", "--", *program
        self.bring_up(5)
        commands = [(FDSM, "run", "-n", ranks, *self.where(i), *options) for i in range(5)]
        hosts = [self.enterContext(Background(*command)) for command in commands]
        hosts[0].await_line("passed")
        hosts[host].process.send_signal(signal.SIGSTOP)
        self.addCleanup(hosts[host].process.send_signal, signal.SIGCONT)
        until = time.monotonic() + 18
        while time.monotonic() < until:
            hosts[0].await_line("passed")
        hosts[host].process.send_signal(signal.SIGCONT)
        self.finish(*hosts)

    def test_spares_stay_with_a_job_that_goes_on_under_a_suspended_launcher(self) -> None:
        self.suspend_a_launcher(0, 1, STEPPER, self.stop_file)

    def test_so_do_hosts_whose_ranks_work_without_barriers(self) -> None:
        script = ATTACH + 'until test -e "$0"; do test $FDSM_RANK = 1 || echo passed 0; sleep 0.1; done'
        self.suspend_a_launcher(1, 2, "sh", "-c", script + "; echo ends at step 0", self.stop_file)

    def test_ranks_that_wait_for_those_of_a_suspended_launcher_are_given_up_on(self) -> None:
        self.list_hosts(5)
        hosts = [self.launch(host, 3, "--give-up-after", "8s") for host in range(5)]
        hosts[0].await_line("passed")
        hosts[2].process.send_signal(signal.SIGTSTP)
        self.addCleanup(hosts[2].process.kill)
        hosts[0].await_line(f"waiting for the launcher on {self.prefix}3")
        self.assertEqual(hosts[0].finish()[0], 1)
        for host in hosts:
            host.process.kill()
        eventually(lambda: not self.survivors(), "all hosts had stopped")


class Limits(HostsTest):
    """These cannot run with sanitizers."""

    def test_a_limit_on_address_space_is_enough_or_is_named(self) -> None:
        self.stop_file.touch()
        limited = "sh", "-c", 'ulimit -v "$0"; exec "$@"'
        for ranks, size in (2, "1G"), (12, "16M"):
            job = FDSM, "run", "-n", ranks, "--size", size, "--", STEPPER, self.stop_file
            refusal = self.assert_fails(1, "ulimit -v", *limited, 1_000_000, *job)
            self.assertIn("ends at step", run(*limited, steps("needs", refusal)[0], *job))

    def test_so_are_other_limits_under_which_no_job_can_run(self) -> None:
        self.stop_file.touch()
        job = FDSM, "run", "-n", 1, "--size", "16M", "--give-up-after", "20s", "--", STEPPER, self.stop_file
        for option, limit in ("-s", 128), ("-n", 36), ("-f", 100_000):
            with self.subTest(option):
                limited = "sh", "-c", f'ulimit {option} {limit}; "$@"', "sh"
                self.assert_fails(1, f"ulimit {option}", *limited, *job)
        self.assertIn("ends at step", run("sh", "-c", 'ulimit -s 256; ulimit -n 128; "$@"', "sh", *job))

    def test_a_full_disk_is_named(self) -> None:
        if attempt("unshare", "-rm", "true")[0] != 0:
            self.skipTest("it needs user namespaces")
        disks = [self.dir / f"node-{node}" / "data" for node in range(5)]
        for disk in disks:
            disk.mkdir(parents=True)
        script = 'for _ in 1 2 3 4 5; do mount -t tmpfs -o size=12M,mode=700 none "$1" || exit; shift; done'
        script += '; exec "$@"'
        fill = "b = fdsm.attach(); b.array('a', 6_000_000)[:] = numpy.random.rand(6_000_000); b.checkpoint(1)"
        job = FDSM, "run", "-n", 1, "--size", "64M", "--dir", self.dir, "--give-up-after", "6s", "--"
        program = sys.executable, "-c", "import fdsm, numpy; " + fill
        status, output = attempt("unshare", "-rm", "sh", "-c", script, "sh", *disks, *job, *program)
        self.assertEqual(status, 1, output)
        self.assertRegex(output, r"gave up .*node \d.*(space|full)")

    def test_ranks_that_all_wait_are_named_and_given_up_on_if_the_user_says_so(self) -> None:
        code = "import fdsm; b = fdsm.attach(); b.rank == 2 or b.wait_at_least(8, 5)"
        program = sys.executable, "-c", code
        self.enterContext(cluster(self.dir, 5))
        with Background(*self.command(2), *program) as job:
            job.await_line("rank 0 in fdsm_wait_at_least(offset 8, 5), rank 1 in")
            with python_on(self.dir, 0, "block.fetch_add(8, 5)") as outsider:
                outsider.finish()
            self.assertEqual(job.finish()[0], 0)
        command = self.command(2, "--fresh", "--give-up-after", "3s")
        self.assert_fails(1, "gave up after waiting 3s for something to wake the ranks", *command, *program)
        command = self.command(3, "--fresh", "--give-up-after", "3s")
        self.assert_fails(1, "for rank 2, which exited, while all others wait", *command, *program)

    def test_a_rank_that_times_out_in_a_meeting_and_exits_ends_the_job(self) -> None:
        code = """
import fdsm, os, sys, time
b = fdsm.attach()
meet = b.barrier if sys.argv[2] == "barrier" else lambda: b.checkpoint(1)
if b.rank == 0:
    b.set_timeout(0.3)
    while not os.path.exists(sys.argv[1]):
        try:
            meet()
        except fdsm.Unknown:
            open(sys.argv[1], "w").close()
        except fdsm.Unavailable:
            pass
    os._exit(0)
while not os.path.exists(sys.argv[1]):
    time.sleep(0.01)
time.sleep(float(sys.argv[3]))
meet()
b.barrier()
"""
        for call, lateness in ("barrier", 0), ("barrier", 1), ("checkpoint", 1):
            program = sys.executable, "-c", code, self.folder / f"{call}{lateness}", call, lateness
            self.assert_fails(1, "rank 0 exited", *self.command(2, "--fresh"), *program)

    def test_a_ranks_forked_workers_store_as_a_part_of_it(self) -> None:
        code = """
import fdsm, multiprocessing, os
b = fdsm.attach()
rank, step = b.rank, b.restore()
cells = b.array("cells", (2, 600))
def fill(column):
    cells[rank, column] += column
for step in range(step, 2):
    with multiprocessing.get_context("fork").Pool(3) as pool:
        pool.map(fill, range(600))
    if step == 1 and b.rank == 0 and os.environ["FDSM_ATTEMPT"] == "1":
        os.kill(os.getpid(), 9)
    b.checkpoint(step + 1)
print(f"sum {int(cells.sum())}")
"""
        output = run(*self.command(2), sys.executable, "-c", code)
        self.assertIn(f"sum {4 * sum(range(600))}", output)
        self.assertIn("1 restart;", output)

    def test_a_systemd_unit_may_not_erase_at_every_start(self) -> None:
        as_unit = "sh", "-c", 'SYSTEMD_EXEC_PID=$$ exec "$@"', "sh"
        self.assert_fails(1, "--fresh in a systemd unit", *as_unit, *self.command(1, "--fresh"), "true")
        run(*as_unit, *self.command(1), "true")
        # A terminal inherits the variable from the unit that it runs in.
        run("env", "SYSTEMD_EXEC_PID=1", *self.command(1, "--fresh"), "true")

    def test_a_new_cluster_keeps_clear_of_the_ports_that_connections_get(self) -> None:
        if attempt("unshare", "-rn", "true")[0] != 0:
            self.skipTest("it needs user namespaces")
        script = 'echo 10000 40000 > /proc/sys/net/ipv4/ip_local_port_range && ip link set lo up && exec "$@"'
        run("unshare", "-rn", "sh", "-c", script, "sh", *self.command(1), "true")
        for host in tomllib.loads((self.dir / "cluster.toml").read_text())["host"]:
            self.assertNotIn(host["port"], range(10000, 40001))


if __name__ == "__main__":
    unittest.main()
