"""Runs drawn.py. SEEDS=100..200 gives other seeds."""

import os
import re
import shutil
import sys
import tomllib
import unittest
from pathlib import Path
from unittest import mock

from scripts import ScriptTest
from user import BUILD, attempt, cluster, run, socket_of

PROGRAM = sys.executable, Path(__file__).resolve().with_name("drawn.py")
FIRST, LAST = map(int, os.environ.get("SEEDS", "1..2").split(".."))
TICKS = 20


class Plays(ScriptTest):
    def play(self, scenario, seed):
        (self.folder / "shared").write_bytes(bytes(8192))
        getattr(self, scenario)(seed)
        return any((self.folder / "shared").read_bytes()[8:16])  # Rank 0 has confirmed a checkpoint.

    def in_a_job(self, seed):
        lending = "--no-lending" if seed % 4 == 2 else "--lending"
        run(*self.command(2 + seed % 3, "--fresh", lending), *PROGRAM, seed, TICKS, cwd=self.folder)

    def in_memory(self, seed):
        options = "--fresh", "--memory-checkpoints", "every-step"
        run(*self.command(2 + seed % 3, *options), *PROGRAM, seed, TICKS, cwd=self.folder)

    def alone(self, seed):
        shutil.rmtree(self.folder / "alone", ignore_errors=True)
        with cluster(self.folder / "alone", 5) as folder:
            environment, status = os.environ | {"FDSM_SOCKET": str(socket_of(folder))}, -9
            while status == -9:
                status, output = attempt(*PROGRAM, seed, TICKS, env=environment, cwd=self.folder)
            self.assertEqual(status, 0, f"seed {seed}: {output}")


class Drawn(Plays):
    def test_seeds(self):
        for scenario in "in_a_job", "in_memory", "alone":
            seed, has_confirmed = FIRST, False
            while seed <= LAST or not has_confirmed:
                self.assertLess(seed, LAST + 10, "no checkpoint was ever confirmed")
                has_confirmed |= self.play(scenario, seed)
                seed += 1


@mock.patch.dict(os.environ, FDSM_LIBRARY=str(BUILD / "lib/libfdsm-planted.so"))
class Planted(Plays):
    def seed_that_catches(self, bug):
        others = []
        for seed in range(1, 30):
            try:
                self.play(bug["scenario"], seed)
            except AssertionError as failure:
                if re.search(f"(AssertionError|ending the job): ({bug['caught_by']})", str(failure)):
                    return seed
                others.append(str(failure))
        self.fail(f"no seed gave '{bug['caught_by']}'; other failures: {others}")

    def test_some_seed_catches_each_bug_and_passes_without_it(self):
        bugs = tomllib.loads((Path(__file__).parent / "planted" / "bugs.toml").read_text())
        for name, bug in ((name, bug) for name, bug in bugs.items() if "scenario" in bug):
            with self.subTest(name), mock.patch.dict(os.environ, FDSM_PLANTED=name):
                seed = self.seed_that_catches(bug)
                with mock.patch.dict(os.environ):
                    del os.environ["FDSM_PLANTED"]
                    self.play(bug["scenario"], seed)
                print(name, "was caught by seed", seed)


if __name__ == "__main__":
    unittest.main()
