"""Nodes that are stopped in good order first save the stores of programs that have gone."""

import os
import shutil
import signal
import socket
import sys
import unittest
from pathlib import Path

from jobs import HostsTest, eventually, node_pid
from user import FDSM, Background, attempt, cluster, python_on, run, socket_of

CELLS = 1_900_000
STORES_AND_STAYS = """
values = 1 + numpy.random.rand({cells})
cells = block.array("cells", {cells})
cells[:] = -1
block.sync()
cells[:] = values
print("stored", flush=True)
signal.pause()
"""
COUNTS = "print('whole', (block['cells'] > 0).all())"


class Stopping(HostsTest):
    def store(self, folder, cells=CELLS):
        """The program stays, so that nothing has begun to save its stores."""
        program = self.enterContext(python_on(folder, 0, STORES_AND_STAYS.format(cells=cells)))
        program.await_line("stored")

    def terminate(self, *nodes):
        pids = [node_pid(self.dir, node) for node in nodes]
        for pid in pids:
            os.kill(pid, signal.SIGTERM)
        eventually(lambda: not set(pids) & set(self.survivors()), "the nodes stopped")

    def assert_whole(self, folder, node=0):
        with python_on(folder, node, COUNTS) as check:
            self.assertEqual(check.finish(), (0, "whole True\n"))

    def test_hosts_that_go_down_first_stay_as_keepers_for_the_last(self):
        self.list_hosts(5)
        self.bring_up(5)
        self.store(self.dir_of(0))
        for host in reversed(range(5)):
            attempt(FDSM, "cluster", "down", "--dir", self.dir_of(host))
        self.bring_up(5)
        self.assert_whole(self.dir_of(0))

    def test_a_node_that_is_terminated_saves_first(self):
        self.enterContext(cluster(self.dir, 5))
        self.store(self.dir)
        self.terminate(0)
        self.assert_whole(self.dir, 1)

    def test_so_does_it_if_its_keepers_are_terminated_with_it(self):
        self.enterContext(cluster(self.dir, 5, "128M"))
        self.store(self.dir, 4 * CELLS)
        self.terminate(4, 3, 2, 1, 0)
        run(FDSM, "cluster", "up", "--dir", self.dir)
        self.assert_whole(self.dir, 1)

    def test_down_lets_a_paused_node_save(self):
        run(FDSM, "cluster", "up", "-n", 5, "--size", "16M", "--lease", "10s", "--dir", self.dir)
        self.addCleanup(attempt, FDSM, "cluster", "down", "--dir", self.dir)
        self.store(self.dir)
        os.kill(node_pid(self.dir, 0), signal.SIGSTOP)
        run(FDSM, "cluster", "down", "--dir", self.dir)
        run(FDSM, "cluster", "up", "--dir", self.dir)
        self.assert_whole(self.dir, 1)

    def test_down_lets_a_node_without_a_socket_save(self):
        self.enterContext(cluster(self.dir, 5))
        self.store(self.dir)
        socket_of(self.dir).unlink()
        run(FDSM, "cluster", "down", "--dir", self.dir, "--node", 0)
        self.assert_whole(self.dir, 1)

    def test_so_does_it_if_the_nodes_run_a_program_that_is_gone(self):
        program = Path(shutil.copy(FDSM, self.folder))
        self.addCleanup(attempt, FDSM, "cluster", "down", "--dir", self.dir)
        run(program, "cluster", "up", "-n", 5, "--size", "16M", "--dir", self.dir)
        program.unlink()
        self.store(self.dir)
        for node in range(5):
            socket_of(self.dir, node).unlink()
        run(FDSM, "cluster", "down", "--dir", self.dir)
        run(FDSM, "cluster", "up", "--dir", self.dir)
        self.assert_whole(self.dir, 1)

    @unittest.skipUnless(os.geteuid() == 0, "it needs root")
    def test_root_does_not_run_another_users_program_although_the_kernel_hides_its_owner(self):
        program = shutil.copy(FDSM, self.folder)
        os.chown(self.folder, 65534, 65534)
        # Through env, which has lost the capability to read any file.
        as_user = "setpriv", "--reuid", 65534, "--regid", 65534, "--clear-groups", "env"
        self.addCleanup(attempt, FDSM, "cluster", "down", "--dir", self.dir)
        run(*as_user, program, "cluster", "up", "-n", 5, "--size", "16M", "--dir", self.dir)
        run(FDSM, "cluster", "down", "--dir", self.dir, "--node", 0)
        os.chmod(program, 0o111)
        node = self.enterContext(Background(*as_user, program, "node", "--dir", self.dir, "--node", 0))
        node.await_line("started as node 0")
        run(FDSM, "status", "--dir", self.dir, "--wait", 60)
        socket_of(self.dir).unlink()
        self.assert_fails(1, "could not be saved", FDSM, "cluster", "down", "--dir", self.dir, "--node", 0)

    def test_down_says_so_if_a_node_without_a_socket_or_a_log_loses_stores(self):
        self.enterContext(cluster(self.dir, 5))
        run(FDSM, "cluster", "down", "--dir", self.dir, "--node", 0)
        (self.dir / "node-0/log").unlink()
        (self.dir / "node-0/log").symlink_to("/dev/null")
        run(FDSM, "cluster", "up", "--dir", self.dir)
        self.store(self.dir)
        socket_of(self.dir).unlink()
        for node in 2, 3, 4:
            os.kill(node_pid(self.dir, node), signal.SIGKILL)
        self.assert_fails(1, "could not be saved", FDSM, "cluster", "down", "--dir", self.dir)

    def test_down_says_so_if_a_node_without_a_socket_loses_stores(self):
        self.enterContext(cluster(self.dir, 5))
        self.store(self.dir)
        socket_of(self.dir).unlink()
        for node in 2, 3, 4:
            os.kill(node_pid(self.dir, node), signal.SIGKILL)
        self.assert_fails(1, "could not be saved", FDSM, "cluster", "down", "--dir", self.dir)

    def test_down_says_so_if_such_a_node_dies_while_it_waits_for_another(self):
        self.enterContext(cluster(self.dir, 5))
        self.store(self.dir)
        socket_of(self.dir).unlink()
        socket_of(self.dir, 1).unlink()
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as slow_node:
            slow_node.bind(str(socket_of(self.dir, 1)))
            slow_node.listen()
            down = self.enterContext(Background(FDSM, "cluster", "down", "--dir", self.dir))
            with slow_node.accept()[0]:
                victim = node_pid(self.dir, 0)
                os.kill(victim, signal.SIGKILL)
                eventually(lambda: victim not in self.survivors(), "the node had gone")
        status, output = down.finish()
        self.assertEqual((status, "could not be saved" in output), (1, True), output)

    def test_down_says_so_if_it_loses_stores(self):
        self.enterContext(cluster(self.dir, 5))
        self.store(self.dir)
        for node in 2, 3, 4:
            os.kill(node_pid(self.dir, node), signal.SIGKILL)
        status, output = attempt(FDSM, "cluster", "down", "--dir", self.dir)
        self.assertEqual((status, "could not be saved" in output), (1, True), output)


class Folder(HostsTest):
    def test_run_uses_the_folder_that_the_environment_names_and_a_benchmark_does_not(self):
        self.enterContext(cluster(self.dir, 5))
        environment = {**os.environ, "FDSM_DIR": str(self.dir)}
        run(FDSM, "bench", "idle", "--size", "16M", "--seconds", 1, env=environment)
        code = "import fdsm; fdsm.attach().write(0, b'kept')"
        with Background(FDSM, "run", "-n", 1, "--", sys.executable, "-c", code, env=environment) as job:
            self.assertEqual(job.finish()[0], 0, job.output)
        with python_on(self.dir, 0, "print(bytes(block.read(0, 4)))") as reader:
            self.assertEqual(reader.finish(), (0, "b'kept'\n"))

    def test_the_option_comes_before_the_environment(self):
        self.enterContext(cluster(self.dir, 5))
        described = (self.dir / "cluster.toml").read_text()
        other = self.folder / "other"
        self.addCleanup(attempt, FDSM, "cluster", "down", "--dir", other)
        environment = {**os.environ, "FDSM_DIR": str(self.dir)}
        for words in ["up", "-n", 5, "--size", "16M"], ["add", "-n", 1], ["retire", 0], ["down"]:
            run(FDSM, "cluster", *words, "--dir", other, env=environment)
        self.assertIn("retired", (other / "cluster.toml").read_text())
        self.assertEqual((self.dir / "cluster.toml").read_text(), described)
        run(FDSM, "status", env=environment)
