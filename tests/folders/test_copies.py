"""Copies of a stopped cluster, which have its id and its key."""

import shutil
import unittest

from known_issue import known_issue
from user import FDSM, UserTest, attempt, cluster, python_on


class Copies(UserTest):
    def use(self, folder, code: str) -> str:
        with python_on(folder, 0, code) as program:
            status, output = program.finish()
        self.assertEqual(status, 0, output)
        return output

    def test_one_node_of_a_copy_that_has_gone_on_does_not_change_the_original(self) -> None:
        original, branch = self.folder / "original", self.folder / "branch"
        with cluster(original, 5, "4M"):
            self.use(original, "block.write(0, b'a' * block.size)")
        shutil.copytree(original, branch, ignore=shutil.ignore_patterns("socket"))
        with cluster(branch):
            self.use(branch, "block.write(0, b'b' * block.size)")
        shutil.rmtree(original / "node-4")
        shutil.copytree(branch / "node-4", original / "node-4", ignore=shutil.ignore_patterns("socket"))

        self.addCleanup(attempt, FDSM, "cluster", "down", "--dir", original)
        served = attempt(FDSM, "cluster", "up", "--dir", original)[0] == 0
        foreign = served and self.use(original, "print(b'b' in block.read(0, block.size))") == "True\n"
        with known_issue("diverged-copy-takes-over"):
            self.assertFalse(foreign)


if __name__ == "__main__":
    unittest.main()
