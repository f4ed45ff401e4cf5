"""The ocean, while nodes are killed with their ranks."""

import contextlib
import os
import random
import signal
import time
from dataclasses import replace
from pathlib import Path
from statistics import mean

from .ocean import Ocean, lasting, on_fdsm
from .rig import Failed, Figures, Rig


def seconds_in(step: Figures) -> float:
    return sum(float(step[phase]) for phase in ("ocean", "ice", "waiting", "checkpoint"))


def kill_a_host(cluster: Path, ranks: int, last_step: Figures) -> float:
    """A random one, at a random point of the next step. Returns the Unix time."""
    host = random.randrange(ranks)
    files = cluster / f"node-{host}" / "pid", cluster / f"rank-{host}.pid"
    victims = [int(file.read_text().split()[0]) for file in files]
    time.sleep(random.uniform(0, seconds_in(last_step)))
    moment = time.time()
    for pid in victims:
        with contextlib.suppress(ProcessLookupError):  # A rank ends by itself when it loses its node.
            os.kill(pid, signal.SIGKILL)
    return moment


def periodic(rig: Rig) -> Figures:
    """A kill in the middle of each period, for as long as the job runs."""
    ocean = lasting(rig, "auto")
    due: list[float] = []

    def watch(cluster: Path, step: Figures) -> None:
        if not due:
            due.append(time.monotonic() + rig.kill_period / 2)
        if time.monotonic() >= due[-1] and float(step["step"]) + 2 < (ocean.steps or 0):
            due.append(due[-1] + rig.kill_period)
            kill_a_host(cluster, rig.ranks(ocean.ranks), step)

    figures = on_fdsm(rig, ocean, watch)
    if len(due) < 2:
        raise Failed("the job ended before a host was killed")
    return {**figures, "kills": len(due) - 1}


def once(rig: Rig, ocean: Ocean, window: int) -> Figures:
    """One kill, `window` steps after a checkpoint. The restart lasts until rank 0 begins a step, plus what
    the next `window` steps take beyond the usual. That is the faster of an earlier and a later window.
    """
    checkpoint = 2 * window + 1
    every = ocean.every if ocean.every == "1" else str(checkpoint)
    ocean = replace(ocean, every=every, steps=checkpoint + (4 if every == "1" else 2) * window)
    steps: list[Figures] = []
    kills: list[float] = []

    def watch(cluster: Path, step: Figures) -> None:
        steps.append(step)
        if not kills and step["step"] == checkpoint + window:
            kills.append(kill_a_host(cluster, rig.ranks(ocean.ranks), step))

    figures = on_fdsm(rig, ocean, watch)
    repeated = round(float(figures["steps"]) - float(figures["resumed_from"]))
    if not figures["resumed_from"] or repeated < 2 * window:
        raise Failed("the job did not restart from the checkpoint before the kill")
    after = steps[-repeated:]
    earlier, first, later = (
        mean(map(seconds_in, part)) for part in (steps[window:2 * window], after[:window], after[-window:])
    )
    stopped = float(after[0]["time"]) - seconds_in(after[0]) - kills[0]
    slow = window * max(0, first - min(earlier, later))
    parts = {"restart_s": stopped + slow, "stopped_s": stopped, "slow_s": slow, "slowdown": later / earlier}
    return {**figures, **parts}


def for_good(rig: Rig) -> Figures:
    """The node stays down. There is one core more than there are ranks."""
    ranks = min(Ocean.ranks, len(os.sched_getaffinity(0)) - 1)
    return once(rig, Ocean(ranks=ranks, run_options=("--no-node-restart",)), window=70)
