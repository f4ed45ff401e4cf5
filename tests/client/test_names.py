"""Which nodes of a machine are of one cluster."""

import re
import shutil
import time
import unittest

from user import FDSM, Background, UserTest, attempt, cluster, python_on, run, socket_of


def move_node_1(first, second):
    second.mkdir(0o700)
    for name in "cluster.toml", "key":
        shutil.copy(first / name, second)
    shutil.move(first / "node-1", second)


def expect_one_cluster(test, first, second):
    test.assertEqual(copy_between_processes(test, (first, 0), (second, 1)), ("42", "42"))


def expect_two_clusters(test, first, second):
    """The same node of each."""
    code = f"""
with fdsm.attach({str(socket_of(second))!r}) as copy:
    try:
        with block.lock(7):
            pass
    except fdsm.Invalid:
        copy.write(0, b"x")
    print(block.read(0, 1)[0], copy.read(0, 1)[0])
"""
    with python_on(first, 0, code) as program:
        test.assertEqual(program.finish(), (0, "0 120\n"))


def copy_between_processes(test, writers, targets, hidden=False):
    """What the two nodes have once a process of the first has stored 42 into one of the second.

    If `hidden`, the writer cannot see the second's folder, as in a container.
    """
    for node in writers, targets:
        with python_on(*node, "block.array('a', 1, 'u1')[0] = 0; block.sync()") as eraser:
            test.assertEqual(eraser.finish(), (0, ""))
    with python_on(*targets, "block.array('a', 1, 'u1'); print('mapped'); signal.pause()") as target:
        target.await_line("mapped")
        code = f"""
import ctypes
from fdsm._library import c
if {hidden}:
    new_mounts, all_private = 0x20000, ctypes.c_ulong(0x44000)
    assert c.unshare(new_mounts) == 0 and c.mount(None, b"/", None, all_private, None) == 0
    assert c.mount(b"none", {bytes(targets[0])!r}, b"tmpfs", ctypes.c_ulong(0), None) == 0
here, byte = block.array("a", 1, "u1"), numpy.full(1, 42, "u1")
lists = [(ctypes.c_size_t * 2)(array.ctypes.data, 1) for array in (byte, here)]
one, none = ctypes.c_ulong(1), ctypes.c_ulong(0)
assert c.process_vm_writev({target.process.pid}, lists[0], one, lists[1], one, none) == 1
print(here[0])
"""
        with python_on(*writers, code) as writer:
            status, output = writer.finish()
    test.assertEqual(status, 0, output)
    with python_on(*targets, "print(block.get('a')[0])") as reader:
        return output.strip(), reader.finish()[1].strip()


def map_in_child(test, parents, childs):
    code = f"""
import os
block.map()
if os.fork() == 0:
    try:
        fdsm.attach({str(socket_of(*childs))!r}).map()
        print("mapped", flush=True)
    except fdsm.Invalid as error:
        print(error, flush=True)
    os._exit(0)
os.wait()
"""
    with python_on(*parents, code) as program:
        status, output = program.finish()
    test.assertEqual(status, 0, output)
    return output


class Names(UserTest):
    def test_a_node_with_a_folder_of_its_own_belongs_to_the_cluster(self):
        first, second = self.folder / "first", self.folder / "second"
        self.enterContext(cluster(first, 5))
        run(FDSM, "cluster", "down", "--dir", first, "--node", 1)
        move_node_1(first, second)
        socket_of(second, 1).unlink(missing_ok=True)
        node = self.enterContext(Background(FDSM, "node", "--quiet", "--node", 1, "--dir", second))
        while not socket_of(second, 1).exists() and node.process.poll() is None:
            time.sleep(0.01)
        expect_one_cluster(self, first, second)

    def test_a_copy_on_the_loopback_of_another_network_namespace_does_not(self):
        if attempt("unshare", "-n", "true")[0] != 0:
            self.skipTest("needs a network namespace")
        first, second = self.folder / "first", self.folder / "second"
        with cluster(first, 5):
            pass
        run("cp", "-a", first, second)
        self.enterContext(cluster(first))
        self.addCleanup(attempt, FDSM, "cluster", "down", "--dir", second)
        run("unshare", "-n", "sh", "-c", 'ip link set lo up && "$0" cluster up --dir "$1"', FDSM, second)
        expect_two_clusters(self, first, second)


@unittest.skipIf(attempt("unshare", "-n", "ip", "link", "add", "type", "veth")[0], "needs network namespaces")
class NetworksOfTheirOwn(UserTest):
    """Each has the address 10.0.0.1 or 10.0.0.2, and no way out."""

    def network(self) -> int:
        script = "ip link set lo up; echo up; exec sleep 600"
        holder = self.enterContext(Background("unshare", "-n", "sh", "-c", script))
        holder.await_line("up")
        return holder.process.pid

    def within(self, network: int, *words) -> None:
        run("nsenter", "-t", network, "-n", *words)

    def format(self, folder) -> None:
        with cluster(folder, 5):
            pass
        description = folder / "cluster.toml"
        description.write_text(re.sub(r"127\.[0-9.]+", "10.0.0.1", description.read_text()))

    def start(self, network: int, folder, *nodes: int) -> None:
        for node in nodes:
            socket_of(folder, node).unlink(missing_ok=True)
            words = "nsenter", "-t", network, "-n", FDSM, "node", "--quiet", "--node", node, "--dir", folder
            started = self.enterContext(Background(*words))
            while not socket_of(folder, node).exists():
                if started.process.poll() is not None:
                    self.fail(started.finish()[1])
                time.sleep(0.01)

    def test_a_copy_with_the_same_addresses_is_another_cluster(self):
        first, second = self.folder / "first", self.folder / "second"
        self.format(first)
        run("cp", "-a", first, second)
        for folder in first, second:
            network = self.network()
            self.within(network, "ip", "address", "add", "10.0.0.1/32", "dev", "lo")
            self.start(network, folder, *range(5))
        for folder in first, second:
            with python_on(folder, 0, "block.read(0, 1)") as reader:
                self.assertEqual(reader.finish(), (0, ""))
        expect_two_clusters(self, first, second)

        for hidden in False, True:
            self.assertEqual(copy_between_processes(self, (first, 0), (second, 0), hidden), ("0", "42"))
        self.assertIn("on one node", map_in_child(self, (first, 0), (second, 0)))

    def test_a_node_with_a_network_and_a_folder_of_its_own_belongs_to_the_cluster(self):
        first, second = self.folder / "first", self.folder / "second"
        self.format(first)
        description = first / "cluster.toml"
        numbers = iter("12111")
        text = description.read_text()
        description.write_text(re.sub('10.0.0.1"', lambda _: f'10.0.0.{next(numbers)}"\ndomain = "a"', text))
        move_node_1(first, second)
        networks = self.network(), self.network()
        self.within(networks[0], *f"ip link add name link0 type veth peer link0 netns {networks[1]}".split())
        for number, network in enumerate(networks, 1):
            self.within(network, "ip", "address", "add", f"10.0.0.{number}/24", "dev", "link0")
            self.within(network, "ip", "link", "set", "link0", "up")
        self.start(networks[0], first, 0, 2, 3, 4)
        self.start(networks[1], second, 1)
        with python_on(second, 1, "block.read(0, 1)") as reader:
            self.assertEqual(reader.finish(), (0, ""))
        for hidden in False, True:
            self.assertEqual(copy_between_processes(self, (first, 0), (second, 1), hidden), ("42", "42"))
        self.assertIn("on one node", map_in_child(self, (first, 0), (second, 1)))


if __name__ == "__main__":
    unittest.main()
