"""Days of the main job, in small: fdsm chooses the checkpoints, and an archive and a kept log follow them."""

import contextlib
import json
import math
import random
import re
import statistics
import time
from pathlib import Path

from fdsm_rig.system import Process, Word, kill, require, run

from ..job import Job
from ..storm import Storm
from ..trial import Trial
from .ocean import digest_in, finish
from .soak import ELDER, ROUND_SECONDS, Row, append, growths

LEGS_A_ROUND, STEPS_A_LEG = 12, 20
STRUCK_LEG, FIRST_CALM_LEG = 1, 8
GROWTH = {
    **dict.fromkeys(("node_MB", "launch_MB", "rank_MB"), (1.1, 1.3)),
    **dict.fromkeys(("node_fds", "launch_fds", "rank_fds", "node_maps"), (1.1, 1.3)),
    **dict.fromkeys(("disk_MB", "archive_MB", "files"), (1.25, 1.5)),
}


def footprint(name: str, processes: list[Process]) -> Row:
    """The most memory and descriptors that one of them has."""
    memory, descriptors = 0.0, 0
    for process in processes:
        with contextlib.suppress(OSError):
            memory = max(memory, int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) * 4096 / 1e6)
            descriptors = max(descriptors, len(list(Path(f"/proc/{process.pid}/fd").iterdir())))
    return {f"{name}_MB": memory, f"{name}_fds": descriptors}


def megabytes_of_files(folder: Path) -> list[float]:
    while True:
        with contextlib.suppress(FileNotFoundError):  # Files come and go meanwhile.
            return [file.lstat().st_blocks * 512 / 1e6 for file in folder.rglob("*")]


def calm_step_ms(job: Job) -> float:
    """Without the time in `fdsm_step`, where the pacer holds rank 0."""
    steps = re.findall(r"time=\S+ ocean=(\S+) ice=(\S+) waiting=(\S+)", job.output.read_text())
    calm = steps[-(LEGS_A_ROUND - FIRST_CALM_LEG) * STEPS_A_LEG:]
    return 1000 * statistics.median(sum(map(float, parts)) for parts in calm)


def restarts(job: Job) -> int:
    return sum(event == "restore" for event, _ in job.events()) - 1


def measure(job: Job, archive: Path) -> Row:
    launcher, node = job.processes(ELDER)
    counters = [each.get("counters", {}) for each in json.loads(job.counters())["nodes"]]
    on_disks, archived = megabytes_of_files(job.dir), megabytes_of_files(archive)
    return {
        "step_ms": calm_step_ms(job),
        "cpu_s": counters[ELDER].get("cpu_ns", 0) / 1e9,
        **footprint("node", [node]),
        "node_maps": len(Path(f"/proc/{node.pid}/maps").read_text().splitlines()),
        **footprint("launch", [launcher]),
        **footprint("rank", [rank for member in job.members for rank in job.programs(member)]),
        "disk_MB": math.fsum(on_disks),
        "archive_MB": math.fsum(archived),
        "files": len(on_disks) + len(archived),
    }


def sail(trial: Trial, job: Job, rounds: int, archive: Path) -> list[Row]:
    storm, draw = Storm(trial.faults, spared=(ELDER,)), random.Random(trial.setup.seed)
    rows: list[Row] = []
    began, legs, needless, elder = time.monotonic(), 0, 0, job.processes(ELDER)
    for _ in range(rounds):
        for leg in range(LEGS_A_ROUND):
            legs, seen = legs + 1, len(job.events()) - 1
            if leg == FIRST_CALM_LEG:
                settled = restarts(job)
            if leg == STRUCK_LEG:
                episode = storm.next_episode(most_at_once=1)
                trial.faults.make_room(episode.plan)
            job.allow(legs * STEPS_A_LEG)
            if leg == STRUCK_LEG:
                time.sleep(draw.uniform(0, 0.5))
                storm.play(episode)
            while not any(step >= legs * STEPS_A_LEG for _, step in job.events()[seen:]):
                seen = len(job.events()) - 1
                job.await_event(("stepped",), after=seen + (job.events()[seen][1] < legs * STEPS_A_LEG))
            time.sleep(max(0, began + legs * ROUND_SECONDS / LEGS_A_ROUND - time.monotonic()))
        needless += restarts(job) - settled
        require(not any(process.has_ended() for process in elder), "a node that no fault struck has ended")
        counts = {"steps": legs * STEPS_A_LEG, "restarts": restarts(job), "needless": needless}
        append(rows, {"minute": (time.monotonic() - began) / 60, **counts, **measure(job, archive)})
    return rows


def ocean_step_soak(trial: Trial) -> None:
    """fdsm-ocean with fdsm_step, an archive and a kept log, through a fault a minute for --seconds."""
    job, setup = trial.cluster, trial.setup
    assert isinstance(job, Job)
    rounds = math.ceil(setup.seconds / ROUND_SECONDS)
    steps = rounds * LEGS_A_ROUND * STEPS_A_LEG + STEPS_A_LEG
    archive, kept, serial_log = job.folder / "archive", job.folder / "kept.log", job.folder / "serial.log"
    model: list[Word] = [setup.program("fdsm-ocean"), "--grid", "120x60x6", "--steps", steps]
    sync = setup.sync or ("barrier" if setup.seed % 2 else "neighbours")
    job.command = [*model, "--sync", sync, "--checkpoint-every", "auto", "--verbose", "--log", kept]
    job.options += ["--archive", archive, "--archive-every", "20s", "--keep", 3]
    serial = Process.start([*model, "--serial", "--log", serial_log], job.folder / "serial.out")
    try:
        job.allow(1)
        job.found()
        job.await_event(("stepped",), 1)
        trial.back_up()
        rows = sail(trial, job, rounds, archive)
        require(serial.wait("the serial run") == 0, "the serial run failed")
    finally:
        kill([serial])
    trial.verdict.violations += growths(rows, GROWTH)
    finish(job, steps, digest_in((job.folder / "serial.out").read_text()))
    require(kept.read_text() == serial_log.read_text(), "the kept log is not the serial run's")
    print(run(job.fdsm, "archive", archive, "--verify"), end="")
    require(not rows[-1]["needless"], "the job restarted with no fault")
