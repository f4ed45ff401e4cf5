"""Which handles of a process lead to one cluster."""

import shutil
import sys
import time
import unittest

from user import FDSM, Background, UserTest, cluster, python_on, run, socket_of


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


if __name__ == "__main__":
    unittest.main()
