"""Long runs, in rounds, whose figures must stay flat."""

import math
import statistics
import time
from collections import Counter

from fdsm_rig.system import require

from ..clients import Crowd
from ..history import NEVER
from ..job import Job
from ..storm import Storm
from ..trial import Trial
from .ocean import STEPS_AN_EPISODE, finish, set_sail

ROUND_SECONDS = 60
LEAST_PAGES = 512
CALM_STEPS, STEPS_A_ROUND = 15, 40
ELDER = 0  # No fault strikes this node, so a leak in it cannot hide behind a restart.
COUNTERS = ("handoffs", "requests", "hops", "most_hops", "rss_bytes", "cpu_ns", "versions_lent", "debts")
# How far the median of the last third of the rounds may exceed that of the second third, and of the first.
GROWTH = {"hops": (1.1, 1.2), "elder_MB": (1.1, 1.3), "most_MB": (1.1, 1.3), "disk_MB": (1.25, 1.5)}
FEWEST_ROUNDS_JUDGED = 15

Readings = dict[int, Counter[str]]
Row = dict[str, float]


def readings(trial: Trial) -> Readings:
    """By process id, since a node's counters start again with it."""
    nodes = {node: trial.cluster.node_process(node) for node in trial.cluster.members}
    puppets = {process.pid: trial.puppet(node) for node, process in nodes.items() if process}
    return {pid: Counter({name: p.do("counter", name) for name in COUNTERS}) for pid, p in puppets.items()}


def growths(rows: list[Row], limits: dict[str, tuple[float, float]]) -> list[str]:
    """What did not stay flat. Times are left to the reader, as they depend on what else the machine does."""
    if len(rows) < FEWEST_ROUNDS_JUDGED:
        return []
    third, found = len(rows) // 3, []
    for name, (over_second, over_first) in limits.items():
        first, second, last = (
            statistics.median(row[name] for row in part)
            for part in (rows[:third], rows[third:-third], rows[-third:])
        )
        if last > second * over_second or last > first * over_first:
            found.append(f"{name} grew from {first:.2f} through {second:.2f} to {last:.2f}")
    return found


def append(rows: list[Row], row: Row) -> None:
    if not rows:
        print(*(f"{name:>10}" for name in row))
    print(*(f"{value:10.2f}" if isinstance(value, float) else f"{value:10}" for value in row.values()))
    rows.append(row)


class Chart:
    """Prints a line of figures for each round."""

    def __init__(self, trial: Trial) -> None:
        self.trial = trial
        self.began = time.monotonic()
        self.rows: list[Row] = []

    def add(self, before: Readings, calm: Readings, own: Row) -> None:
        cluster, after = self.trial.cluster, readings(self.trial)
        rise = sum((now - before.get(pid, Counter()) for pid, now in (calm | after).items()), Counter[str]())
        elder = cluster.node_process(ELDER)
        assert elder is not None
        row = {
            "minute": (time.monotonic() - self.began) / 60,
            "migrations": rise["handoffs"] + (self.rows[-1]["migrations"] if self.rows else 0),
            "faults": self.trial.faults.counts.total(),
            **own,
            "hops": rise["hops"] / max(rise["requests"], 1),
            "most_hops": max(now["most_hops"] for now in after.values()),
            "elder_MB": after[elder.pid]["rss_bytes"] / 1e6,
            "most_MB": max(now["rss_bytes"] for now in after.values()) / 1e6,
            "disk_MB": sum(file.stat().st_blocks * 512 for file in cluster.dir.glob("node-*/data/log")) / 1e6,
        }
        append(self.rows, row)


def soak(trial: Trial) -> None:
    """Rounds of a minute for --seconds: a calm half, a stormy half, then the checks and a line of figures."""
    trial.begin()
    recorders = trial.recorders
    recorders.pages = max(recorders.pages, LEAST_PAGES)
    storm, chart = Storm(trial.faults, spared=(ELDER,)), Chart(trial)
    half = min(ROUND_SECONDS, trial.setup.seconds) / 2
    while time.monotonic() - chart.began < trial.setup.seconds:
        before = readings(trial)
        with Crowd(recorders, rest_us=0, drift=recorders.pages <= trial.cluster.size // 8192):
            time.sleep(half)
            calm, calm_ended = readings(trial), time.monotonic_ns()
            storm.rage(half)
        trial.read_back()
        ops = [op for history in trial.judge() for op in history.ops if op.end < NEVER]
        require(not trial.verdict.violations, "the soak stops at its first violation")

        waits = sorted((op.end - op.start) / 1e6 for op in ops if op.end < calm_ended)
        figures = {f"p{rank}_ms": waits[len(waits) * rank // 100] for rank in (50, 99)}
        chart.add(before, calm, {"operations": trial.verdict.kinds.total(), **figures, "max_ms": waits[-1]})
        recorders.complete("clear", [ELDER])
        recorders.forget()
    trial.verdict.violations += growths(chart.rows, GROWTH)


def reach(job: Job, step: int) -> float:
    """Returns the seconds that it took."""
    # It may be there already: a job that restarts at the last step allowed takes one more.
    began, seen = time.monotonic(), len(job.events()) - 1
    job.allow(step)
    job.await_event(("saved", "restored"), step, after=seen)
    return time.monotonic() - began


def ocean_soak(trial: Trial) -> None:
    """The same for fdsm-ocean, with its calm steps timed. It must end with the serial digest."""
    job = trial.cluster
    assert isinstance(job, Job)
    steps = 1 + STEPS_A_ROUND * math.ceil(trial.setup.seconds / ROUND_SECONDS)
    serial = set_sail(trial, job, steps + 1)
    storm, chart = Storm(trial.faults, spared=(ELDER,)), Chart(trial)
    for first in range(1, steps, STEPS_A_ROUND):
        end = time.monotonic() + min(ROUND_SECONDS, trial.setup.seconds)
        before = readings(trial)
        step_ms = reach(job, first + CALM_STEPS) * 1000 / CALM_STEPS
        calm = readings(trial)
        rise = sum((now - before.get(pid, now) for pid, now in calm.items()), Counter[str]())
        figures: Row = {
            "step_ms": step_ms,
            "cpu_ms": rise["cpu_ns"] / 1e6 / CALM_STEPS,
            "lent": rise["versions_lent"] // CALM_STEPS,
            "debts": sum(now["debts"] for now in calm.values()),
        }
        require(figures["lent"] or trial.setup.no_lending, "the job no longer lends")
        for step in range(first + CALM_STEPS + STEPS_AN_EPISODE, first + STEPS_A_ROUND, STEPS_AN_EPISODE):
            if time.monotonic() > end:
                break
            episode, seen = storm.next_episode(), len(job.events())
            trial.faults.make_room(episode.plan)
            job.allow(step)
            storm.play(episode)
            job.await_event(("saved", "restored"), step, after=seen)
        job.await_healthy()
        reach(job, first + STEPS_A_ROUND)
        time.sleep(max(0, end - time.monotonic()))
        chart.add(before, calm, {"steps": first + STEPS_A_ROUND, **figures})
        trial.recorders.forget()
        if time.monotonic() - chart.began > trial.setup.seconds:
            break
    finish(job, steps + 1, serial)
    trial.verdict.violations += growths(chart.rows, GROWTH)
