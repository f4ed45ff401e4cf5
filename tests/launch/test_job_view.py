"""`fdsm job` shows how a job is doing, and ranks leave a drained or slow host with no step lost."""

import contextlib
import json
import os
import shutil
import signal
import socketserver
import sys
import threading
import time
import tomllib
import unittest

from jobs import HostsTest, eventually, node_pid, rank_pid, steps
from user import FDSM, Background, cluster, own_subnet, run

# Rank 1 takes argv[1] times as long over a step. All wait at step 40 while the file "hold" is there.
MODEL = """
import fdsm, numpy, os, sys, time
block = fdsm.attach()
step = block.restore()
cells = block.array("cells", (block.ranks, 512))[block.rank]
assert cells[0] == step
log = open(f"steps-{block.rank}", "a")
while not block.allreduce(numpy.array([os.path.exists("end")], "i8"))[0]:
    cells[0] = step = step + 1
    print(step, file=log, flush=True)
    time.sleep(0.002 * (int(sys.argv[1]) if block.rank == 1 else 1))
    block.step(step)
    while step == 40 and os.path.exists("hold"):
        time.sleep(0.01)
"""


class Watched(HostsTest):
    def setUp(self):
        super().setUp()
        self.enterContext(contextlib.chdir(self.folder))

    def start_host(self, host, ranks):
        options = "-n", ranks, *self.where(host), "--max-restarts", 0
        return self.enterContext(Background(FDSM, "run", *options, "--", sys.executable, "-c", MODEL, 1))

    def made(self, rank=0):
        log = self.folder / f"steps-{rank}"
        return [int(step) for step in log.read_text().split()] if log.exists() else []

    def await_steps(self, more=5):
        wanted = len(self.made()) + more
        eventually(lambda: len(self.made()) >= wanted, "the job made steps")

    def view(self, folder=None):
        return json.loads(run(FDSM, "job", "--dir", folder or self.dir, "--json"))

    def hosts_in_use(self):
        return {rank["host"] for rank in self.view(self.dir_of(0))["ranks"]}

    def end(self, *launchers):
        (self.folder / "end").touch()
        ends = [launcher.finish() for launcher in launchers]
        self.assertEqual([status for status, _ in ends], [0] * len(ends), ends)

    def assert_no_step_was_made_twice(self, ranks):
        for rank in range(ranks):
            self.assertEqual(self.made(rank), list(range(1, len(self.made()) + 1)))


class View(Watched):
    def start(self, *options):
        return self.enterContext(Background(*self.command(3, *options), sys.executable, "-c", MODEL, 8))

    def test_a_job_that_runs_restarts_stops_and_finishes(self):
        (self.folder / "hold").touch()
        job = self.start()
        self.await_steps()
        eventually(lambda: self.view()["step"] == 40, "the step was shown")
        view = self.view()
        self.assertEqual((view["state"], view["restarts"]), ("running", []))
        pids = {rank["rank"]: rank["pid"] for rank in view["ranks"]}
        self.assertEqual(pids, {rank: rank_pid(self.dir, rank) for rank in range(3)})
        self.assertGreater(view["steps_per_second"], 0)

        os.kill(pids[2], signal.SIGKILL)
        job.await_line("restart 1")
        os.remove("hold")
        self.await_steps(150)
        slowest, *others = self.view()["ranks"]
        self.assertEqual(slowest["rank"], 1, (slowest, others))
        for other in others:
            self.assertGreater(other["shares"]["waiting"], other["shares"]["computing"])

        asked = time.time()
        run(FDSM, "stop", "--dir", self.dir)
        (step,) = steps("stopped", job.finish()[1])
        ended = time.time()
        view = self.view()
        self.assertEqual((view["state"], view["step"], view["checkpoint"]["step"]), ("stopped", step, step))
        self.assertLess(view["checkpoint"]["age_seconds"], time.time() - asked)
        self.assertEqual((view["restart_count"], view["restarts"][0]["planned"]), (1, False))
        self.assertRegex(run(FDSM, "job", "--dir", self.dir), r"1: back to step \d+: rank 2 ")
        self.assertLess(time.time() - ended, self.view()["checkpoint"]["age_seconds"])

        job = self.start("--continue")
        self.await_steps()
        self.end(job)
        view = self.view()
        self.assertEqual((view["state"], view["step"], len(view["ranks"])), ("finished", self.made()[-1], 3))
        (self.dir / "launcher-0.job").write_text("damaged")
        self.assert_fails(1, "no job is running", FDSM, "job", "--dir", self.dir)

    def test_a_job_whose_launcher_is_killed_while_its_nodes_stay_up(self):
        with cluster(self.dir, 5):
            job = self.start()
            self.await_steps()
            job.process.send_signal(signal.SIGSTOP)
            # The launcher's guardian too, which would otherwise close the job.
            for pid in set(self.survivors()) - {job.process.pid, *(node_pid(self.dir, i) for i in range(5))}:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            job.process.kill()
            job.finish()
            eventually(lambda: self.view()["state"] == "interrupted", "a node's host saw that")
            login = self.folder / "as a login node sees it"
            shutil.copytree(self.dir, login, ignore=shutil.ignore_patterns("node-*"))
            os.utime(login / "launcher-0.job", (0, time.time() - 120))
            self.assertEqual(self.view(login)["state"], "interrupted")

    def test_a_job_whose_nodes_are_of_another_version_is_not_called_interrupted(self):
        job = self.start()
        self.await_steps()
        login = self.folder / "as a login node sees it"
        shutil.copytree(self.dir, login, ignore=shutil.ignore_patterns("node-*", "*.job.*", "*.pid*"))
        job.process.terminate()
        job.finish()
        self.assertEqual(self.view(login)["state"], "interrupted")
        node = tomllib.loads((login / "cluster.toml").read_text())["host"][0]

        class SeventhVersion(socketserver.BaseRequestHandler):
            def handle(self):
                self.request.sendall(b"fdsm\7".ljust(48, b"\0"))
                with contextlib.suppress(OSError):
                    while self.request.recv(4096):
                        pass

        class Node(socketserver.ThreadingTCPServer):
            allow_reuse_address = True

        with Node((node["address"], node["port"]), SeventhVersion) as server:
            threading.Thread(target=server.serve_forever).start()
            try:
                output = self.assert_fails(1, "protocol version 7", FDSM, "job", "--dir", login)
            finally:
                server.shutdown()
        self.assertNotIn("interrupted", output)

    def test_every_host_knows_that_all_were_told_to_stop(self):
        self.list_hosts(5)
        hosts = [self.start_host(host, 5) for host in range(5)]
        self.await_steps()
        for host in hosts:
            host.process.terminate()
        self.assertEqual([host.finish()[0] for host in hosts], [143] * 5)
        self.assertEqual([self.view(self.dir_of(host))["state"] for host in range(5)], ["stopped"] * 5)

    def test_ranks_that_have_joined(self):
        with cluster(self.dir, 5):
            command = FDSM, "join", "--dir", self.dir, "--", sys.executable, "-c", MODEL, 1
            places = [{**os.environ, "SLURM_PROCID": rank, "SLURM_STEP_NUM_TASKS": "2"} for rank in "01"]
            ranks = [self.enterContext(Background(*command, env=env)) for env in places]
            self.await_steps()
            self.assertEqual([rank["state"] for rank in self.view()["ranks"]], ["running"] * 2)
            self.assert_fails(1, "cannot move ranks", FDSM, "cluster", "drain", 0, "--dir", self.dir)
            self.end(*ranks)
        view = self.view()
        self.assertEqual((view["state"], view["step"]), ("finished", self.made()[-1]))


class Drain(Watched):
    def test_a_drained_host_reboots_and_is_taken_back_with_no_step_lost(self):
        self.list_hosts(5)
        hosts = [self.start_host(host, 5) for host in range(5)]
        name = f"{self.prefix}3"
        drain = FDSM, "cluster", "drain", "--dir", self.dir_of(1)
        self.await_steps()
        self.assert_fails(1, "neither a host", *drain, "nowhere")
        self.assert_fails(1, "leave the job no host", *drain, *range(5))
        run(*drain, name)
        self.assertEqual(self.view(self.dir_of(4))["drained"], [name])
        self.assertNotIn(name, self.hosts_in_use())

        for pid in node_pid(self.dir_of(2), 2), hosts[2].process.pid:
            os.kill(pid, signal.SIGKILL)
        hosts[1].await_line(f"host {name} was lost")
        self.await_steps()
        self.assertEqual(len(self.hosts_in_use()), 4)
        hosts[2] = self.start_host(2, 5)
        hosts[0].await_line("restart 2")
        self.assertIn(name, self.hosts_in_use())

        self.await_steps()
        run(*drain, f"{self.prefix}1")
        run(*drain, f"{self.prefix}1", "--undo")
        hosts[0].await_line("restart 4")
        self.await_steps()
        self.end(*hosts)
        self.assertEqual(len(self.hosts_in_use()), 5)
        self.assert_no_step_was_made_twice(5)

    def keepers(self, host):
        where = json.loads(run(FDSM, "where", 0, "--dir", self.dir_of(host), "--json"))
        return set(where["keepers"])

    def test_three_keepers_of_a_page_are_drained_and_switched_off_together(self):
        self.list_hosts(8)
        hosts = [self.start_host(host, 4) for host in range(8)]
        self.await_steps()
        leavers = sorted(self.keepers(0))[:3]
        stayers = [host for host in range(8) if host not in leavers]
        run(FDSM, "cluster", "drain", "--dir", self.dir_of(stayers[0]), *leavers)
        self.assertEqual(self.keepers(stayers[0]), set(stayers))
        for host in leavers:
            hosts[host].process.kill()
        self.await_steps()
        self.end(*(hosts[host] for host in stayers))
        self.assert_no_step_was_made_twice(4)

    def test_with_no_job_the_drains_add_up_until_too_few_hosts_would_be_left(self):
        self.list_hosts(6)
        self.bring_up(6)
        drain = FDSM, "cluster", "drain", "--dir", self.dir_of(5)
        os.kill(paused := node_pid(self.dir_of(0), 0), signal.SIGSTOP)
        try:
            self.assert_fails(1, "only it could remember", *drain, 0)
        finally:
            os.kill(paused, signal.SIGCONT)
        for host in 0, 1, 2:
            run(*drain, host)
        self.assertGreaterEqual(self.keepers(5), {3, 4, 5})
        self.assert_fails(1, "too few hosts", *drain, 3)
        run(*drain, "--undo", 0)
        run(*drain, 3)
        self.assertGreaterEqual(self.keepers(5), {0, 4, 5})

    def test_silence_is_not_taken_for_no_job(self):
        self.list_hosts(5)
        hosts = [self.start_host(host, 5) for host in range(5)]
        self.await_steps()
        login = self.folder / "login"
        shutil.copytree(self.dir_of(0), login, ignore=shutil.ignore_patterns("node-*", "*.pid", ".*"))
        description = login / "cluster.toml"
        description.write_text(description.read_text().replace(self.prefix, own_subnet()))
        self.assert_fails(1, "on one of its hosts", FDSM, "cluster", "drain", "--dir", login, 1)
        self.assert_fails(1, "If one runs on others", FDSM, "stop", "--dir", login)
        self.end(*hosts)


class Throttled(Watched):
    def start_with_straggler(self, first_command):
        """Each launcher's standard input is a pipe that has a line, and stays open."""
        self.list_hosts(5)
        hosts = []
        for host in range(5):
            os.mkfifo(pipe := f"input-{host}")
            self.enterContext(open(pipe, "r+b", buffering=0)).write(b"line\n")
            launcher = FDSM, "run", "-n", 4, *self.where(host), "--max-restarts", 0, "--"
            program = sys.executable, "-c", first_command + MODEL, 1
            shell = "sh", "-c", 'exec "$@" <"$0"', pipe
            hosts.append(self.enterContext(Background(*shell, *launcher, *program)))
        self.await_steps()
        victim = os.pidfd_open(rank_pid(self.dir_of(2), 2))

        def throttle():
            with contextlib.suppress(ProcessLookupError):
                while True:
                    for number, pause in (signal.SIGSTOP, 0.07), (signal.SIGCONT, 0.03):
                        signal.pidfd_send_signal(victim, number)
                        time.sleep(pause)

        threading.Thread(target=throttle, daemon=True).start()
        hosts[0].await_line(f"host {self.prefix}3 holds the others up: it is a straggler")
        return hosts


class Stragglers(Throttled):
    def test_a_rank_that_stands_still_most_of_the_time_moves_to_the_spare(self):
        hosts = self.start_with_straggler("pass")
        hosts[0].await_line("restart 1")
        self.await_steps()
        self.assertEqual(self.hosts_in_use(), {f"{self.prefix}{host}" for host in (1, 2, 4, 5)})
        self.end(*hosts)
        self.assert_no_step_was_made_twice(4)


class PipedStragglers(Throttled):
    def test_a_job_that_has_read_a_pipe_stays_where_it_is(self):
        hosts = self.start_with_straggler("import sys; sys.stdin.readline()")
        time.sleep(12)  # A move would come 6 s after the naming.
        self.end(*hosts)
        self.assertEqual(self.view(self.dir_of(0))["restart_count"], 0)


if __name__ == "__main__":
    unittest.main()
