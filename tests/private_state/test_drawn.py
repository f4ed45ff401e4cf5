"""Runs drawn.py. SEEDS=100..200 gives other seeds."""

import os
import sys
import unittest
from pathlib import Path

from scripts import ScriptTest
from user import attempt, cluster, run, socket_of

PROGRAM = sys.executable, Path(__file__).resolve().with_name("drawn.py")
FIRST, LAST = map(int, os.environ.get("SEEDS", "1..2").split(".."))
TICKS = 20


class Drawn(ScriptTest):
    def each_seed(self, play):
        for seed in range(FIRST, LAST + 1):
            with self.subTest(seed=seed):
                (self.folder / "shared").write_bytes(bytes(8192))
                play(seed)

    def in_a_job(self, seed):
        lending = "--no-lending" if seed % 4 == 2 else "--lending"
        run(*self.command(2 + seed % 3, "--fresh", lending), *PROGRAM, seed, TICKS, cwd=self.folder)

    def alone(self, seed):
        with cluster(self.folder / str(seed), 5) as folder:
            environment, status = os.environ | {"FDSM_SOCKET": str(socket_of(folder))}, -9
            while status == -9:
                status, output = attempt(*PROGRAM, seed, TICKS, env=environment, cwd=self.folder)
            self.assertEqual(status, 0, output)

    def test_in_a_job(self):
        self.each_seed(self.in_a_job)

    def test_alone(self):
        self.each_seed(self.alone)


if __name__ == "__main__":
    unittest.main()
