"""Which handles of a process lead to one cluster."""

import shutil
import sys
import time
import unittest

from user import FDSM, Background, UserTest, attempt, cluster, python_on, run, socket_of


class Names(UserTest):
    def test_a_node_with_a_folder_of_its_own_belongs_to_the_cluster(self):
        first, second = self.folder / "first", self.folder / "second"
        self.enterContext(cluster(first, 5))
        run(FDSM, "cluster", "down", "--dir", first, "--node", 1)
        second.mkdir(0o700)
        for name in "cluster.toml", "key":
            shutil.copy(first / name, second)
        shutil.move(first / "node-1", second)
        socket_of(second, 1).unlink(missing_ok=True)
        node = self.enterContext(Background(FDSM, "node", "--quiet", "--node", 1, "--dir", second))
        while not socket_of(second, 1).exists() and node.process.poll() is None:
            time.sleep(0.01)
        code = f"""
import fdsm, os, time
block, other = fdsm.attach({str(socket_of(first))!r}), fdsm.attach({str(socket_of(second, 1))!r})
block.array("a", 1, "u1")[0] = 42
other.sync()
os.kill({(first / "node-0/pid").read_text().split()[0]}, 9)
time.sleep(60)
"""
        with Background(sys.executable, "-c", code) as program:
            self.assertEqual(program.finish()[0], -9, program.output)
        with python_on(first, 2, "print(block.get('a')[0])") as reader:
            self.assertEqual(reader.finish(), (0, "42\n"))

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
        code = f"""
copy = fdsm.attach({str(socket_of(second, 1))!r})
with block.lock(7):
    copy.write(0, b"x")
print(block.read(0, 1)[0], copy.read(0, 1)[0])
"""
        with python_on(first, 0, code) as program:
            self.assertEqual(program.finish(), (0, "0 120\n"))


if __name__ == "__main__":
    unittest.main()
