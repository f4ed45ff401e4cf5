"""A pause, or the death of one node, is not taken for the loss of a host."""

import contextlib
import json
import os
import re
import signal
import sys
import time
import unittest

from jobs import STEPPER, HostsTest, JobTest, await_death, eventually, node_pid, rank_pid
from user import FDSM, Background, cluster, run

LEASE = 1.25

IDLES = """
import fdsm, numpy, os, sys, time
block = fdsm.attach()
if "restores" in sys.argv:
    block.restore()
block.barrier()
print("passed", flush=True)
while not block.allreduce(numpy.array([os.path.exists(sys.argv[1])], "i8"))[0]:
    time.sleep(0.01)
"""

EXITS_LATE = """
import fdsm, os, sys, time
with fdsm.attach() as block:
    block.restore()
    block.array("cells", (block.ranks, 512))[block.rank] = 1
    block.barrier()
print("detached", flush=True)
while not os.path.exists(sys.argv[1]):
    time.sleep(0.01)
"""

# Rank 0 fails as soon as rank 1 has gone.
FOLLOWS_ITS_PEER = """
import fdsm, fcntl, os, signal, sys
block = fdsm.attach()
if block.restore():
    sys.exit()
life = open("life", "w")
if block.rank == 1:
    fcntl.flock(life, fcntl.LOCK_EX)
block.checkpoint(1)
if block.rank == 1:
    print("serving", os.getpid(), os.getppid(), flush=True)
    signal.pause()
fcntl.flock(life, fcntl.LOCK_EX)
os._exit(3)
"""

TWO_RANKS = """
PMI_RANK=0 PMI_SIZE=2 MPI_LOCALRANKID=0 "$@" & first=$!
PMI_RANK=1 PMI_SIZE=2 MPI_LOCALRANKID=1 "$@" & second=$!
wait $first; status=$?
touch first-has-ended
wait $second && exit $status
"""


@contextlib.contextmanager
def stopped(*pids):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


class Hosts(HostsTest):
    def start(self, hosts, ranks, *program):
        commands = ([FDSM, "run", "-n", ranks, *self.where(host), "--", *program] for host in range(hosts))
        return [self.enterContext(Background(*command)) for command in commands]

    def assert_ends_undisturbed(self, launchers):
        self.stop_file.touch()
        ends = [launcher.finish() for launcher in launchers]
        self.assertEqual([status for status, _ in ends], [0] * len(ends), ends)
        for _, output in ends:
            self.assertNotRegex(output, r"was lost|restart \d")

    def test_nodes_without_ranks_die_while_their_launcher_is_slow_to_take_its_lock_again(self):
        self.list_hosts(2)
        self.host_file.write_text(f"{self.prefix}1 slots=3\n{self.prefix}2 slots=4\n")
        hosts = self.start(2, 3, sys.executable, "-c", IDLES, self.stop_file)
        hosts[0].await_line("passed")
        idle = [node for node in range(3, 7) if node not in self.nodes_with_ranks(3)]
        for node in idle[0], idle[-1]:
            self.await_health()
            with stopped(hosts[1].process.pid):
                os.kill(node_pid(self.dir_of(1), node), signal.SIGKILL)
                time.sleep(2 * LEASE)
            hosts[1].await_line(f"node {node} was killed")
        self.assert_ends_undisturbed(hosts)

    def test_a_whole_host_stalls_again_and_again_and_its_launcher_wakes_first(self):
        self.list_hosts(3, slots=4)
        hosts = self.start(3, 12, STEPPER, self.stop_file)
        hosts[0].await_line("passed")
        nodes = [node_pid(self.dir_of(1), node) for node in range(4, 8)]
        for _ in range(30):
            with stopped(nodes[0], nodes[-1]):
                with stopped(hosts[1].process.pid, *nodes[1:-1]):
                    time.sleep(0.33)
                time.sleep(0.02)
            time.sleep(0.05)
        self.assert_ends_undisturbed(hosts)

    def test_a_host_with_a_spare_node_is_waited_for_as_long_as_its_rank_is(self):
        self.list_hosts(5, slots=2)
        hosts = self.start(5, 5, sys.executable, "-c", IDLES, self.stop_file, "restores")
        hosts[0].await_line("passed")
        self.await_health()
        time.sleep(8 * LEASE)  # Its patience is as long as the work that it has not saved.
        nodes = [node_pid(self.dir_of(1), node) for node in (2, 3)]
        self.assertIn(2, self.nodes_with_ranks(5))
        with stopped(hosts[1].process.pid, *nodes):
            time.sleep(4 * LEASE)
        self.assert_ends_undisturbed(hosts)

    def test_a_rank_exits_while_its_node_is_paused(self):
        self.list_hosts(5)
        hosts = self.start(5, 5, sys.executable, "-c", EXITS_LATE, self.stop_file)
        for host in hosts:
            host.await_line("detached")
        with stopped(node_pid(self.dir_of(2), 2)):
            hosts[2].await_line("is paused")
            rank = rank_pid(self.dir_of(2), 2)
            self.stop_file.touch()
            eventually(lambda: not os.path.exists(f"/proc/{rank}"), "the rank had exited")
            time.sleep(0.2)
        self.assert_ends_undisturbed(hosts)

    def await_health(self):
        run(FDSM, "status", "--dir", self.dir_of(0), "--wait", 60)

    def nodes_with_ranks(self, ranks):
        view = json.loads(run(FDSM, "job", "--dir", self.dir_of(0), "--json"))
        self.assertEqual(len(view["ranks"]), ranks)
        return {rank["node"] for rank in view["ranks"]}


class Joined(JobTest):
    def test_a_killed_rank_counts_although_its_peer_has_ended_the_attempt_first(self):
        self.enterContext(cluster(self.dir, 5))
        (self.folder / "launcher").write_text(TWO_RANKS)
        command = FDSM, "join", "--dir", self.dir, "--launcher", "sh launcher", "--"
        job = self.enterContext(Background(*command, sys.executable, "-c", FOLLOWS_ITS_PEER, cwd=self.folder))
        while not (serving := re.search(r"serving (\d+) (\d+)\n", job.output)):
            job.await_line("ing")
        rank, its_join = map(int, serving.groups())
        with stopped(its_join):
            os.kill(rank, signal.SIGKILL)
            await_death(rank)
            eventually((self.folder / "first-has-ended").exists, "rank 0 had failed")
        status, output = job.finish()
        self.assertEqual(status, 0, output)


if __name__ == "__main__":
    unittest.main()
