"""The ocean on fdsm, and its twins on MPI and on one thread."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path
from statistics import median

from .mpi import mpirun
from .rig import Failed, Figures, Missing, Rig, children_cpu_seconds, last_with, parse_figures, wait_figures

StepWatcher = Callable[[Path, Figures], None]  # Gets the cluster's folder, and each step's line as it comes.


@dataclass(frozen=True)
class Ocean:
    every: str = "0"  # As --checkpoint-every.
    steps: int | None = None  # By default the rig's.
    fields: int = 10
    ranks: int = 16
    options: tuple[str, ...] = ()
    run_options: tuple[str, ...] = ()

    def problem(self, rig: Rig) -> list[str]:
        """All that the digest depends on."""
        steps = self.steps or rig.ocean_steps
        return ["--tiles", str(rig.ranks(self.ranks)), "--fields", str(self.fields), "--steps", str(steps)]

    def arguments(self, rig: Rig) -> list[str]:
        return [*self.problem(rig), "--checkpoint-every", self.every, "--verbose"]


def lost_percent(steps: list[Figures]) -> float:
    """Of the time, in pauses, slow steps and repeated ones. The machine's drift is no loss, so a step is
    measured against the median of those around it.
    """
    ends = [float(step["time"]) for step in steps]
    lengths = [later - earlier for earlier, later in zip(ends, ends[1:])]
    usual = {step["step"]: median(lengths[max(0, at - 25):at + 26]) for at, step in enumerate(steps[1:])}
    return 100 * (1 - sum(usual.values()) / sum(lengths)) if lengths else 0


def measure(rig: Rig, command: list[str], on_line: Callable[[str], None] | None = None) -> Figures:
    """Waits are steps. CPU time is of the whole run, start-up included."""
    cpu_before = children_cpu_seconds()
    lines = rig.run(command, on_line, extra_time=rig.length)
    steps = [figures for figures in map(parse_figures, lines) if "step" in figures]
    ends = [float(step["time"]) for step in steps]
    waits = wait_figures([later - earlier for earlier, later in zip(ends, ends[1:])])
    costs = {"cpu_s": children_cpu_seconds() - cpu_before, "lost_percent": lost_percent(steps)}
    return {**last_with("digest", lines), **waits, **costs}


def measure_twin(rig: Rig, ocean: Ocean, command: list[str]) -> Figures:
    figures = measure(rig, command)
    rig.digests.setdefault(" ".join(ocean.problem(rig)), str(figures["digest"]))
    return figures


def on_mpi(rig: Rig, ocean: Ocean, transport: str = "vader") -> Figures:
    """With checkpoints, each rank's changes are synced to three ranks' files."""
    with rig.folder() as folder:
        program = [rig.built("fdsm-ocean-mpi"), *ocean.arguments(rig)]
        program += ["--protect", str(folder)] if ocean.every != "0" else []
        return measure_twin(rig, ocean, mpirun(rig, rig.ranks(ocean.ranks), program, transport))


def on_one_thread(rig: Rig, ocean: Ocean) -> Figures:
    program = [rig.built("fdsm-ocean"), "--serial", *ocean.arguments(rig)]
    return measure_twin(rig, ocean, ["env", "OMP_THREAD_LIMIT=1", *program])


def right_digest(rig: Rig, ocean: Ocean) -> str:
    problem = " ".join(ocean.problem(rig))
    if problem not in rig.digests:
        try:
            on_mpi(rig, replace(ocean, every="0"))
        except Missing:
            on_one_thread(rig, replace(ocean, every="0"))
    return rig.digests[problem]


def unchecked(rig: Rig, ocean: Ocean, watcher: StepWatcher | None = None) -> Figures:
    """A build from before fdsm_step is protected by its default, a checkpoint each step."""
    if ocean.every == "auto" and "auto" not in " ".join(rig.run([rig.built("fdsm-ocean"), "--help"])):
        ocean = replace(ocean, every="1")
    program = [rig.built("fdsm-ocean"), *ocean.arguments(rig), *ocean.options]
    ranks = str(rig.ranks(ocean.ranks))
    size = rig.run([*program, "--print-size", ranks])[-1]
    with rig.folder() as folder:

        def on_line(line: str) -> None:
            if watcher and "step" in (figures := parse_figures(line)):
                watcher(folder / "cluster", figures)

        launcher = rig.launcher(ocean.ranks, folder, "--size", size, *ocean.run_options)
        return {**measure(rig, [*launcher, *program], on_line), "every": ocean.every}


def on_fdsm(rig: Rig, ocean: Ocean, watcher: StepWatcher | None = None) -> Figures:
    figures = unchecked(rig, ocean, watcher)
    if figures["digest"] != (right := right_digest(rig, ocean)):
        raise Failed(f"WRONG ANSWER: the digest is {figures['digest']}, and the twin's is {right}")
    return figures


def lasting(rig: Rig, every: str) -> Ocean:
    """With as many steps as a protected job makes in the rig's `length`, judging by a short run."""
    if rig.programs not in rig.paces:
        rig.paces[rig.programs] = float(unchecked(rig, Ocean("auto", steps=60))["p50_us"]) / 1e6
    return Ocean(every, steps=max(2, round(rig.length / rig.paces[rig.programs])))
