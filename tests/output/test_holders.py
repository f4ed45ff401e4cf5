"""Whatever holds a kept file, it has each step and each user's edit once after kills, rollbacks and stops.

SEEDS=1-500 chooses other drawn programs.
"""

import os
import re
import shutil
import sys
import unittest
from collections import Counter

import drawn_holders
from models import HERE, ModelTest
from user import FDSM, attempt, run


class Drawn(ModelTest):
    def setUp(self):
        super().setUp()
        self.counts, self.top = Counter(), self.folder / "play"
        (self.folder / "units.f90").write_text(drawn_holders.UNITS)
        run("gfortran", "-shared", "-fPIC", "units.f90", "-o", "units.so", cwd=self.folder)

    def check(self, plan, step, edits, story):
        """With plain tools. `edits` has the steps after which each file was edited."""
        for file in plan.files:
            made = [(at, False) for at in file.steps if at <= step]
            entries = sorted(made + [(at, True) for at in edits[file.path]])
            wanted = ["edit" if is_edit else f"step {at}" for at, is_edit in entries]
            wanted.sort(key=lambda entry: file.holder.is_text or entry != "edit")
            has_twin = file.twin.suffix and (file.linked_at or step + 1) <= step
            for path in [self.top / "work" / name for name in (file.path, *[file.twin] * bool(has_twin))]:
                self.assertEqual(file.holder.read(path) if path.exists() else [], wanted, f"{path}\n{story}")

    def play(self, seed):
        plan, work = drawn_holders.draw(seed), self.top / "work"
        shutil.rmtree(self.top, ignore_errors=True)
        (self.top / "done").mkdir(parents=True), work.mkdir(), shutil.copy(self.folder / "units.so", self.top)
        rank = "env", f"FDSM_COMMAND={FDSM}", sys.executable, "-B", HERE / "drawn_holders.py", seed
        options = "--continue", "--no-bind", "--max-restarts", 9
        launcher = self.launcher(*options, ranks=plan.ranks, folder="../c")
        story, edits = f"SEEDS={seed}-{seed}: {plan}\n", {file.path: [] for file in plan.files}
        while True:
            status, output = attempt(*launcher, *rank, cwd=work)
            story += output
            self.counts["refused rollbacks"] += output.count("a rollback was refused")
            self.counts["restarts"] += len(re.findall(r"restart \d", output))
            if status != 75:
                break
            step = int(re.findall(r"stopped at step (\d+)", output)[0])
            self.counts["stops"] += 1
            self.check(plan, step, edits, story)
            for file in (file for file in plan.files if (work / file.path).exists()):
                file.holder.edit(work / file.path, "edit"), edits[file.path].append(step)
        # Another name may be an input's, so such a file cannot be blanked for a mapping or a worker.
        if refused := re.search(r"/work/(\S+) is replaced by the restore", output):
            file, = (file for file in plan.files if str(file.path) == refused[1])
            self.assertTrue(file.linked_at and "rollback" in plan.events.values(), story)
            return self.counts.update(["refused links"])
        self.assertEqual(status, 0, story)
        self.check(plan, plan.steps, edits, story)
        self.counts["exact"] += 1

    def sweep(self, seeds):
        first, last = map(int, os.environ.get("SEEDS", seeds).split("-"))
        for seed in range(first, last + 1):
            with self.subTest(seed=seed):
                self.play(seed)
        print(dict(self.counts))
        self.assertGreater(self.counts["exact"], 0)

    def test_the_first_programs(self):
        self.sweep("1-12")

    def test_the_next_programs(self):
        self.sweep("13-24")

    def test_the_last_programs(self):
        self.sweep("25-36")


if __name__ == "__main__":
    unittest.main()
