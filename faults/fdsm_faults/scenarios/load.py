"""Scenarios under a crowd's random load."""

import os
import random
import shutil
import time

from fdsm_rig.system import Skipped, eventually, kill, require, run, spinners

from ..clients import Crowd
from ..faults import KEEPERS, SPARE_KEEPERS
from ..history import NEVER, Kind, Op
from ..storm import Storm
from ..trial import Trial

REST_US = 1000
DEFAULT_LEASE = 1.25


def storm(trial: Trial) -> None:
    """Faults of every kind, one or two at a time, for --seconds."""
    trial.begin()
    with Crowd(trial.recorders, REST_US):
        Storm(trial.faults, power_cuts=True).rage(trial.setup.seconds)
    trial.read_back()
    trial.judge()


def power_cut(trial: Trial) -> None:
    """Every node and client is killed at once, three times."""
    if trial.setup.durability != "disk":
        raise Skipped("only disks survive the loss of every node")
    trial.cluster.use_own_disks()
    trial.begin()
    with Crowd(trial.recorders, REST_US):
        for _ in range(3):
            trial.wait_leases(1)
            trial.faults.strike(trial.faults.power_cut, 0)()
            trial.cluster.await_healthy()
    trial.read_back()
    trial.judge()


def attrition(trial: Trial) -> None:
    """Hosts are destroyed for good, two at a time, until five are left. Keepers must be replaced unaided."""
    trial.begin()
    cluster, draw = trial.cluster, random.Random(trial.setup.seed)
    with Crowd(trial.recorders, REST_US):
        while (spare := len(cluster.members) - KEEPERS) > 0:
            trial.wait_leases(1)
            for victim in draw.sample(cluster.members, min(spare, SPARE_KEEPERS)):
                trial.faults.strike(trial.faults.wipe, victim)
                cluster.members.remove(victim)
            # The cluster passes for healthy until the victims have been missed.
            eventually(lambda: not cluster.is_healthy(), "the loss was noticed")
            cluster.await_healthy()
    trial.read_back()
    trial.judge()


def host_changes(trial: Trial) -> None:
    """Five hosts are added and five founders retired and wiped, under load."""
    trial.begin()
    cluster = trial.cluster
    with Crowd(trial.recorders, REST_US):
        for founder in cluster.members[:5]:
            trial.faults.note(f"added {cluster.add()}, retiring {founder}")
            cluster.retire(founder)
            shutil.rmtree(cluster.path(founder, "data"))
            trial.faults.counts.update(["add", "retire"])
    trial.read_back()
    trial.judge()


def full_disk(trial: Trial) -> None:
    """Two keepers' disks fill up under load; then every node is killed."""
    if not trial.setup.isolated or trial.setup.durability != "disk":
        raise Skipped("it needs disk durability, and root to mount a small file system")
    cluster, victims = trial.cluster, [1, 2]
    mounted = []
    try:
        for data in (cluster.path(node, "data") for node in victims):
            data.mkdir(mode=0o700, parents=True)
            run("mount", "-t", "tmpfs", "-o", "size=2m,mode=700", "none", data)
            mounted.append(data)
        trial.begin()
        with Crowd(trial.recorders, REST_US):
            for node in victims:
                log = cluster.path(node, "log")
                eventually(lambda: "No space left" in log.read_text(), f"node {node} reported its full disk")
                trial.faults.counts["full_disk"] += 1
            trial.wait_leases(2)
        trial.recorders.complete("sweep", cluster.members)
        mend = trial.faults.strike(trial.faults.power_cut, 0)
        for data in mounted:
            run("mount", "-o", "remount,size=1g", data)
        mend()
        trial.read_back()
        trial.judge()
    finally:
        for data in mounted:
            run("umount", "--lazy", data)


def longest(ops: list[Op], locking: bool) -> float:
    return max((op.end - op.start for op in ops if (op.kind == Kind.LOCK) == locking), default=0) / 1e9


def overload(trial: Trial) -> None:
    """No fault, but many more busy threads than cores, for --seconds: nobody may be fenced. Timed."""
    trial.begin()
    hogs = spinners(2 * len(os.sched_getaffinity(0)))
    try:
        with Crowd(trial.recorders, rest_us=0, timeouts=False, threads=32):
            time.sleep(trial.setup.seconds)
    finally:
        kill(hogs)
    ended = [client.number for client in trial.recorders.clients if client.process.status() != 0]
    trial.read_back()
    ops = [op for history in trial.judge() for op in history.ops if op.end < NEVER]
    print(f"  the longest wait was {longest(ops, False):.2f} s, {longest(ops, True):.2f} s for a lock")
    require(not ended, f"overload alone ended clients {ended}; see {trial.recorders.log}")
