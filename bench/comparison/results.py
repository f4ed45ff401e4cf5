"""A row's runs, judged against its target."""

from dataclasses import dataclass, field

from .rig import Figures
from .rows import Metric, Row


@dataclass
class Runs:
    """One contender's repeats."""

    label: str
    ours: bool
    figures: list[Figures] = field(default_factory=list)
    errors: list[str] = field(default_factory=list)

    def best_first(self, metric: Metric) -> list[Figures]:
        return sorted(self.figures, key=lambda run: float(run[metric.key]), reverse=metric.higher_is_better)

    def median(self, metric: Metric) -> Figures:
        """Of an even number, the worse of the middle two."""
        return self.best_first(metric)[len(self.figures) // 2]


@dataclass
class Result:
    row: Row
    contenders: list[Runs]
    trial: bool = False  # The workloads were not those that the targets name.

    def value(self, runs: Runs) -> float:
        return float(runs.median(self.row.metric)[self.row.metric.key])

    def times_better(self, value: float, other: float) -> float:
        part, whole = (value, other) if self.row.metric.higher_is_better else (other, value)
        return part / whole if whole else float("inf")

    def judged(self) -> Runs | None:
        first = self.contenders[0] if self.contenders else None
        return first if first and first.ours and first.figures else None

    def lead(self) -> float | None:
        """How many times better fdsm is than the best peer."""
        others = [self.value(runs) for runs in self.contenders if not runs.ours and runs.figures]
        if self.row.reference:
            others.append(self.row.reference[1])
        judged = self.judged()
        if not judged or not others:
            return None
        return min(self.times_better(self.value(judged), other) for other in others)

    def digests_differ(self) -> bool:
        answers = {(run.get("steps"), run.get("digest")) for runs in self.contenders for run in runs.figures}
        return len(answers) > len(dict(answers))

    def verdict(self) -> str:
        row, judged = self.row, self.judged()
        if self.digests_differ():
            return "WRONG: the digests differ"
        if not judged or any(runs.errors for runs in self.contenders):
            return "incomplete"
        if self.trial:
            return "not judged in a trial"
        if row.lead is None and row.goal is None and not row.at_least and not row.at_most:
            return "no target"
        misses = []
        if row.lead is not None and (self.lead() or 0) < row.lead:
            misses.append(f"{row.lead:g} times the best peer")
        if row.goal is not None and self.times_better(self.value(judged), row.goal) < 1:
            misses.append(f"{row.goal:,.7g} {row.metric.unit}")
        run = judged.median(row.metric)
        misses += [f"{key} >= {bound:g}" for key, bound in row.at_least.items() if float(run[key]) < bound]
        misses += [f"{key} <= {bound:g}" for key, bound in row.at_most.items() if float(run[key]) > bound]
        return "missed: " + "; ".join(misses) if misses else "met"
