"""The ocean on fdsm, and its twin on MPI."""

import os
import random
import signal
import time
from collections.abc import Callable
from pathlib import Path

from .mpi import mpirun
from .rig import Failed, Figures, Rig, children_cpu_seconds, last_with, parse_figures, wait_figures

RANKS = 16
KILLS = 3


def model(rig: Rig, steps: int, checkpoint_every: int) -> list[str]:
    size = ["--tiles", str(rig.ranks(RANKS))]
    return [*size, "--steps", str(steps), "--checkpoint-every", str(checkpoint_every), "--verbose"]


def measure(rig: Rig, command: list[str], on_line: Callable[[str], None] | None = None) -> Figures:
    """Waits are steps. CPU time is of the whole run, start-up included."""
    cpu_before = children_cpu_seconds()
    lines = rig.run(command, on_line, extra_time=KILLS * rig.kill_period)
    ends = [float(figures["time"]) for figures in map(parse_figures, lines) if "step" in figures]
    waits = wait_figures([later - earlier for earlier, later in zip(ends, ends[1:])])
    return {**last_with("digest", lines), **waits, "cpu_s": children_cpu_seconds() - cpu_before}


def job(rig: Rig, folder: Path, arguments: list[str]) -> list[str]:
    program = [rig.built("fdsm-ocean"), *arguments]
    ranks = str(rig.ranks(RANKS))
    size = rig.run([*program, "--print-size", ranks])[-1]
    cluster = ["-n", ranks, "--size", size, "--dir", str(folder), *rig.tuning()]
    return [rig.built("fdsm"), "run", *cluster, "--", *program]


def on_fdsm(rig: Rig, steps: int, checkpoint_every: int, *options: str) -> Figures:
    with rig.folder() as folder:
        arguments = [*model(rig, steps, checkpoint_every), *options]
        return measure(rig, job(rig, folder / "cluster", arguments))


def on_mpi(rig: Rig, steps: int, checkpoint_every: int, polling: bool, transport: str = "tcp") -> Figures:
    """With checkpoints, each rank's changes are synced to three ranks' files."""
    with rig.folder() as folder:
        program = [rig.built("fdsm-ocean-mpi"), *model(rig, steps, checkpoint_every)]
        program += ["--protect", str(folder)] if checkpoint_every else []
        return measure(rig, mpirun(rig, rig.ranks(RANKS), program, polling, transport))


def steps_for_kills(rig: Rig) -> int:
    """As many as last for all the kills, judging by a short run."""
    if "ocean_steps_a_second" not in rig.notes:
        rig.notes["ocean_steps_a_second"] = float(on_fdsm(rig, 10, 1)["job_steps_per_hour"]) / 3600
    return max(2, round(KILLS * rig.kill_period * rig.notes["ocean_steps_a_second"]))


def with_kills(rig: Rig) -> Figures:
    """Kills a random rank and its node in the middle of each period, and at a random point of a step."""
    steps = steps_for_kills(rig)
    step_seconds = 1 / rig.notes["ocean_steps_a_second"]
    due: list[float] = []

    with rig.folder() as folder:
        cluster = folder / "cluster"

        def on_line(line: str) -> None:
            step = parse_figures(line).get("step")
            if step is None or float(step) >= steps - 1:
                return
            if not due:
                due.append(time.monotonic() + rig.kill_period / 2)
            if len(due) > KILLS or time.monotonic() < due[-1]:
                return
            due.append(due[-1] + rig.kill_period)
            time.sleep(random.uniform(0, step_seconds))
            host = random.randrange(rig.ranks(RANKS))
            for file in (cluster / f"node-{host}" / "pid", cluster / f"rank-{host}.pid"):
                try:
                    os.kill(int(file.read_text()), signal.SIGKILL)
                except ProcessLookupError:
                    pass  # A rank ends by itself when it loses its node.

        figures = measure(rig, job(rig, cluster, model(rig, steps, 1)), on_line)
    if len(due) < 2:
        raise Failed("the job ended before a host was killed")
    return {**figures, "kills": len(due) - 1}
