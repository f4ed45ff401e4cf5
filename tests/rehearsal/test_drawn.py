"""Rehearses drawn programs, some with a forgotten variable. A plain model says what the report must be."""

import os
import random

from rehearsals import MODEL, RehearsalTest
from user import FDSM

NAMES = "abcd"
STEPS = 5


def draw(seed):
    """Each rank's protected names, each step's assignments, and the steps to restart from."""
    chance = random.Random(seed)
    protected = [chance.sample(NAMES, chance.choice([3, 3, 4])) for _ in range(chance.randint(1, 2))]
    work = [[chance.choices(NAMES, k=2) for _ in range(2)] for _ in range(STEPS)]
    first = chance.randint(1, 3)
    return protected, work, range(first, first + chance.randint(1, 2))


def history(protected, work, restarts):
    """One rank's protected values, after each step."""
    values, seen = dict.fromkeys(NAMES, 1), {}
    for step, assignments in enumerate(work, 1):
        for to, source in assignments:
            values[to] = 3 * values[to] + values[source]
        seen[step] = {name: values[name] for name in protected}
        if step in restarts:
            values = dict.fromkeys(NAMES, 1) | seen[step]
    return seen


def report(protected, work, restarts):
    with_stop = *restarts, restarts.stop
    for step in sorted({*restarts, restarts.stop, STEPS}):
        lines = [
            f"A restart is not exact: variable '{name}' of rank {rank} differs at step {step}"
            for rank, names in enumerate(protected)
            for name in names
            if history(names, work, with_stop)[step][name] != history(names, work, ())[step][name]
        ]
        if lines:
            return sorted(lines)[:5]
    return []


class Drawn(RehearsalTest):
    def test_the_report_is_the_models(self):
        verdicts = set()
        for seed in range(int(os.environ.get("FDSM_REHEARSAL_SEEDS", 6))):
            protected, work, restarts = draw(seed)
            self.write_model(f"""
                values = {{name: numpy.ones(1, int) for name in "{NAMES}"}}
                for name in {protected}[block.rank]:
                    block.protect(name, values[name])
                for step in range(block.restore() + 1, {STEPS} + 1):
                    for to, source in {work}[step - 1]:
                        values[to][0] = 3 * values[to][0] + values[source][0]
                    block.step(step)
                block.checkpoint({STEPS})
                """)
            expected = report(protected, work, restarts)
            verdicts.add(bool(expected))
            with self.subTest(seed=seed):
                job = FDSM, "run", "-n", len(protected), "--size", "16M", "--no-bind", *MODEL
                options = "--steps", f"{restarts[0]}-{restarts[-1]}"
                output = self.rehearse(int(bool(expected)), "restart", *job, options=options)
                self.assertEqual([line for line in output.splitlines() if "not exact" in line], expected)
        self.assertEqual(verdicts, {False, True})
