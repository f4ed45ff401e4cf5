"""Scenarios that hold waits to the bound. They need a machine that is otherwise idle."""

import contextlib
import os
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from fdsm_rig.network import links
from fdsm_rig.system import Process, Skipped, require

from ..clients import Crowd
from ..history import NEVER, Code
from ..trial import Trial
from .load import REST_US, longest

# The waits hold for any lease up to this, and grow with a longer one.
LONGEST_WAIT, LONGEST_LOCK_WAIT, LONGEST_LEASE = 2.0, 4.0, 1.5


@dataclass(frozen=True)
class Window:
    name: str
    victim: int | None  # Its own clients may wait.
    began: int
    ended: int


class Stopwatch:
    def __init__(self, trial: Trial) -> None:
        self._trial = trial
        self._windows: list[Window] = []

    @contextlib.contextmanager
    def window(self, name: str, victim: int | None = None) -> Iterator[None]:
        began = time.monotonic_ns()
        self._trial.wait_leases(1)
        yield
        self._trial.cluster.await_healthy()
        self._trial.wait_leases(1)
        self._windows.append(Window(name, victim, began, time.monotonic_ns()))

    def judge(self) -> None:
        trial = self._trial
        trial.read_back()
        histories = trial.judge()
        scale = max(1, trial.setup.lease / LONGEST_LEASE)
        nodes = {client.number: client.node for client in trial.recorders.clients}
        for window in self._windows:
            others = [history for history in histories if nodes[history.number] != window.victim]
            ops = [op for history in others for op in history.ops if window.began <= op.start < window.ended]
            failed = [op for op in ops if op.code not in (Code.OK, Code.HOLDER_DIED)]
            answered = [op for op in ops if op.end < NEVER]
            wait, lock_wait = longest(answered, locking=False), longest(answered, locking=True)
            figures = f"{window.name}: the longest wait was {wait:.2f} s, {lock_wait:.2f} s for a lock"
            print(f"  {figures} ({len(ops)} operations)")
            if wait > LONGEST_WAIT * scale or lock_wait > LONGEST_LOCK_WAIT * scale:
                trial.verdict.violations.append(f"bounded time: {figures}")
            if failed:
                trial.verdict.violations.append(f"bounded time: {window.name} failed {failed[0]}")


def bounded_wait(trial: Trial) -> None:
    """One failure at a time at full load: no other node's client waits over 2 s, or 4 s for a lock. Timed."""
    trial.begin()
    faults, members, stopwatch = trial.faults, trial.cluster.members, Stopwatch(trial)
    # A paused program rightly keeps its locks, and a split is many failures.
    kinds = [fault for fault in faults.repertoire() if fault not in (faults.pause_programs, faults.split)]
    with Crowd(trial.recorders, rest_us=0, timeouts=False):
        for index, fault in enumerate(kinds):
            victim = members[(trial.setup.seed + index) % len(members)]
            with stopwatch.window(f"{fault.__name__} of node {victim}", victim):
                trial.wait_leases(1)
                mend = faults.strike(fault, victim)
                trial.wait_leases(4)
                mend()
    stopwatch.judge()


@contextlib.contextmanager
def frozen(process: Process) -> Iterator[None]:
    """As a scheduler suspends a job. No signal tells the process of it."""
    mounts = [line.split() for line in Path("/proc/mounts").read_text().splitlines()]
    roots = [mount[1] for mount in mounts if mount[2] == "cgroup2"]
    own = Path("/proc/self/cgroup").read_text().partition("0::/")[2].strip()
    try:
        group = Path(roots[0], own, f"fdsm-faults-{os.getpid()}")
        group.mkdir()
    except (IndexError, OSError) as error:
        raise Skipped("it needs to make a cgroup of version 2") from error
    try:
        (group / "cgroup.procs").write_text(str(process.pid))
        (group / "cgroup.freeze").write_text("1")
        yield
    finally:
        (group / "cgroup.freeze").write_text("0")
        for pid in (group / "cgroup.procs").read_text().split():
            (group.parent / "cgroup.procs").write_text(pid)
        group.rmdir()


def thaw(trial: Trial) -> None:
    """A node is frozen and thawed, and a second later another crashes; each in its turn. Timed."""
    trial.begin()
    cluster, stopwatch = trial.cluster, Stopwatch(trial)
    sleeper, *victims = cluster.members
    with Crowd(trial.recorders, REST_US, timeouts=False):
        for victim in victims:
            trial.wait_leases(1)  # The sleeper's calls from the last window must not span the freeze.
            with frozen(cluster.running[sleeper]):
                trial.wait_leases(3)
            trial.faults.counts["freeze"] += 1
            trial.wait_leases(0.4)  # The clients that it has fenced are started again.
            with stopwatch.window(f"crash of node {victim} after a thaw", victim):
                mend = trial.faults.strike(trial.faults.crash, victim)
                trial.wait_leases(4)
                mend()
    stopwatch.judge()


def wrong_mtu(trial: Trial) -> None:
    """One host's packets over 1,000 bytes vanish: both ways, then each way. Every host goes on. Timed."""
    cluster, stopwatch = trial.cluster, Stopwatch(trial)
    if not cluster.network.can_cut:
        raise Skipped("it needs to drop packets")
    trial.begin()
    with Crowd(trial.recorders, REST_US, timeouts=False):
        for index, way in enumerate(("to and from", "from", "to")):
            node = cluster.members[(trial.setup.seed + index) % len(cluster.members)]
            others = cluster.others([node])
            narrow = links(*((others, [node]) if way == "to" else ([node], others)), both_ways=index == 0)
            with stopwatch.window(f"large packets {way} node {node} vanish"):
                cluster.network.narrow(narrow, 1000)
                trial.faults.counts["wrong_mtu"] += 1
                trial.wait_leases(4)
                cluster.network.narrow([], 0)
    logs = "".join(cluster.path(node, "log").read_text() for node in cluster.members)
    require("check the MTU" in logs, "no node's log names the cause")
    stopwatch.judge()


def bridge(trial: Trial) -> None:
    """Only one host can reach both halves of the rest. Every host goes on; try --nodes 80. Timed."""
    cluster, stopwatch = trial.cluster, Stopwatch(trial)
    if not cluster.network.can_cut:
        raise Skipped("it needs to cut links")
    trial.begin()
    node = cluster.members[trial.setup.seed * 37 % len(cluster.members)]
    rest = cluster.others([node])
    half = len(rest) // 2
    # All hosts together ask as much of the bridge, however many they are.
    with Crowd(trial.recorders, REST_US * len(cluster.members), timeouts=False, threads=1):
        with stopwatch.window(f"two halves that node {node} joins"):
            mend = trial.faults.cut(links(rest[:half], rest[half:]))
            trial.faults.counts["bridge"] += 1
            trial.wait_leases(8)
            mend()
    stopwatch.judge()
