"""The main job, through random faults, to the serial run's digest."""

import json
import random
import re
import time
from collections import Counter

from fdsm_rig.system import Word, eventually, kill, require, run

from ..job import Job
from ..storm import Storm
from ..trial import Trial

STEPS_AN_EPISODE = 3
AIMS = ("step", "checkpoint", "restore")
MOMENTS = {"checkpoint": "in_checkpoint", "saving": "after_checkpoint_start", "restore": "in_restore"}
MOST_POWER_CUTS = 5  # A checkpoint can be complete before the trap has sprung.


def digest_in(output: str) -> set[str]:
    return set(re.findall(r"digest=(\w+)", output))


def take_aim(job: Job, aim: str, step: int, draw: random.Random) -> None:
    """Lets the job go on towards `step`, and returns at the moment to strike."""
    seen = len(job.events())
    job.allow(step)
    if aim == "restore":
        ranks = eventually(lambda: [rank for node in job.members for rank in job.programs(node)], "ranks ran")
        kill([draw.choice(ranks)])
    checkpoint = draw.choice(["checkpoint", "saving"]) if job.setup.overlap else "checkpoint"
    job.await_event(("restore" if aim == "restore" else checkpoint,), after=seen)
    if aim == "step":
        time.sleep(draw.uniform(0.01, 0.1))


def cut_power_in_checkpoint(trial: Trial, job: Job, step: int) -> bool:
    """Lets the job go on to `step`. Returns whether the cut found a checkpoint begun and not complete."""
    job.await_healthy()
    for disk in job.disks:
        disk.settle()
    seen = len(job.events())
    job.trap.touch()
    job.allow(step)
    job.await_event(("trapped",), after=seen)
    start_all = trial.faults.strike(trial.faults.power_cut, 0)
    begun, seen = dict(job.events())["trapped"], len(job.events())
    start_all()
    job.await_event(("saved", "restored"), step, after=seen)
    return next(at for event, at in job.events()[seen:] if event == "restored") < begun


def check_restores(events: list[tuple[str, int]]) -> None:
    kept = 0
    for event, step in events:
        require(event != "restored" or step >= kept, f"step {step} was restored after {kept} was saved")
        kept = max(kept, step) if event in ("saved", "restored") else kept


def await_digest(job: Job) -> None:
    while not digest_in(job.output.read_text()):
        seen = len(job.events())
        eventually(lambda: len(job.events()) > seen or digest_in(job.output.read_text()), "the job went on")


def set_sail(trial: Trial, job: Job, steps: int) -> set[str]:
    """Starts the job and holds it after one step. Returns the digest that it must end with."""
    model: list[Word] = [job.setup.program("fdsm-ocean"), "--grid", "96x48x6", "--steps", steps]
    serial = digest_in(run(*model, "--serial"))
    setup = trial.setup
    sync = setup.sync or ("barrier" if setup.seed % 2 or setup.layout == "global" else "neighbours")
    options = ["--sync", sync, "--layout", setup.layout, *(["--overlap"] if setup.overlap else [])]
    print("  fdsm-ocean", *options)
    job.command = [*model, *options]
    job.allow(1)
    job.found()
    job.await_event(("saved",), 1)
    nodes = json.loads(job.counters())["nodes"]
    lends = any(node.get("counters", {}).get("versions_lent") for node in nodes)
    require(lends != setup.no_lending, "the job lends pages" if lends else "the job lends no pages")
    trial.back_up()
    return serial


def finish(job: Job, steps: int, serial: set[str]) -> None:
    job.await_healthy()
    job.allow(steps + 1)
    await_digest(job)
    statuses = [launcher.wait("a launcher") for launcher in job.running.values()]
    digests = digest_in(job.output.read_text())
    restarts = sum(event == "restored" for event, _ in job.events()) - 1
    print(f"  digest={','.join(digests)} serial={','.join(serial)} steps={steps} restarts={restarts}")
    require(digests == serial, "the job's digest is not the serial run's")
    check_restores(job.events())
    require(not any(statuses), f"the launchers ended with {statuses}; see {job.output}")
    crashes = re.findall(r"node \d+ .*\(see .*", job.output.read_text())
    require(not crashes, f"nodes ended by themselves: {crashes}")


def ocean(trial: Trial) -> None:
    """fdsm-ocean under `fdsm run --hosts`, through --faults faults, must end with the serial digest."""
    job, faults, wanted = trial.cluster, trial.faults, trial.setup.faults
    assert isinstance(job, Job)
    steps = STEPS_AN_EPISODE * (wanted + MOST_POWER_CUTS + 2)
    job.use_own_disks()
    serial, step = set_sail(trial, job, steps), 1
    storm, draw = Storm(faults), random.Random(trial.setup.seed)
    moments: Counter[str] = Counter()
    while (left := wanted + faults.counts["power_cut"] - faults.counts.total()) > 0:
        # Before a host is gone for good, as the next job would wait for it.
        if left <= wanted * 3 / 4 and trial.setup.durability == "disk" and not moments["half_saved"]:
            require(faults.counts["power_cut"] < MOST_POWER_CUTS, "no power cut hit a checkpoint")
            step += STEPS_AN_EPISODE
            moments["half_saved"] += cut_power_in_checkpoint(trial, job, step)
            continue
        aim = AIMS[step // STEPS_AN_EPISODE % len(AIMS)]
        step += STEPS_AN_EPISODE
        episode = storm.next_episode(most_at_once=min(left, 2))
        loses_host = left <= wanted / 2 and not moments["host_never_returns"]
        faults.make_room([(faults.wipe, episode.plan[0][1])] if loses_host else episode.plan)
        take_aim(job, aim, step, draw)
        moments[MOMENTS.get(job.events()[-1][0], "in_step")] += 1
        if loses_host:
            faults.strike(faults.wipe, episode.plan[0][1])
            job.members.remove(episode.plan[0][1])
            moments["host_never_returns"] += 1
        else:
            storm.play(episode)
            if len(episode.plan) == 2:
                moments["second_about_a_lease_later" if episode.stagger else "two_at_once"] += 1
        job.await_event(("saved", "restored"), step)

    print("  moments:", *(f"{name}={count}" for name, count in sorted(moments.items())))
    finish(job, steps, serial)
