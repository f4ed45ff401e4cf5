"""The things that go wrong. Each method of Faults makes one, and returns what mends it."""

import os
import random
import shutil
import signal
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from fdsm_rig.network import Link, links
from fdsm_rig.system import Process, attempt, kill, send

from .cluster import Cluster

Mend = Callable[[], None]
Fault = Callable[[int], Mend]
KEEPERS, SPARE_KEEPERS = 5, 2


class Faults:
    def __init__(self, cluster: Cluster, programs: Callable[[int], list[Process]]) -> None:
        self.cluster = cluster
        self.counts: Counter[str] = Counter()
        self._programs = programs
        self._draw = random.Random(cluster.setup.seed)
        self._forgetful: set[int] = set()

    def repertoire(self) -> list[Fault]:
        faults: list[Fault] = [self.crash, self.kill_node, self.kill_programs, self.wipe]
        faults += [self.pause_node, self.pause_programs, self.pause_host]
        if self.cluster.setup.durability == "disk":
            faults += [self.roll_back, self.corrupt]
        if self.cluster.network.can_cut:
            faults += [self.cut_off, self.split, self.mute, self.deafen, self.cut_some_links]
        return faults

    def note(self, text: str) -> None:
        """Its times are those of the histories; the time of day is that of the nodes' logs."""
        with (self.cluster.folder / "faults.log").open("a") as log:
            print(f"{time.monotonic():.3f} {time.strftime('%T')} {text}", file=log)

    def make_room(self, plan: list[tuple[Fault, int]]) -> None:
        """The promises allow two nodes to lose what they kept before the cluster is whole again."""
        losses: list[Fault] = [self.wipe, self.roll_back, self.corrupt]
        if self.cluster.setup.durability == "memory":
            losses += [self.crash, self.kill_node]
        victims = {node for fault, node in plan if fault in losses}
        if len(self._forgetful | victims) > SPARE_KEEPERS:
            self.cluster.await_healthy()
            self.note("healthy")
            self._forgetful.clear()
        self._forgetful |= victims

    def strike(self, fault: Fault, node: int) -> Mend:
        name = fault.__name__
        self.cluster.check_alive()
        self.counts[name] += 1
        self.note(f"{name} {node}")
        undo = fault(node)

        def mend() -> None:
            self.note(f"mend {name} {node}")
            undo()

        return mend

    # Processes.

    def crash(self, node: int) -> Mend:
        programs = self._programs(node)
        self.cluster.kill([node])
        kill(programs)
        return lambda: self.cluster.start(node)

    def kill_node(self, node: int) -> Mend:
        if process := self.cluster.node_process(node):
            kill([process])
        self.cluster.node_was_killed(node)
        return lambda: self.cluster.start(node)

    def kill_programs(self, node: int) -> Mend:
        programs = self._programs(node)
        kill(self._draw.sample(programs, min(len(programs), self._draw.randint(1, 3))))
        return lambda: None

    def power_cut(self, _: int) -> Mend:
        """Every process dies at once. Unless hosts have disks of their own, unsynced writes stay too."""
        members = self.cluster.members
        for node in members:
            self.cluster.send(node, signal.SIGSTOP)
        kill([process for node in members for process in self._programs(node)])
        self.cluster.kill(members)
        for disk in self.cluster.disks:
            disk.cut_power()

        def start_all() -> None:
            for node in members:
                self.cluster.start(node)

        return start_all

    def pause(self, processes: list[Process]) -> Mend:
        send(processes, signal.SIGSTOP)
        return lambda: send(processes[::-1], signal.SIGCONT)

    def pause_node(self, node: int) -> Mend:
        process = self.cluster.node_process(node)
        return self.pause([process] if process else [])

    def pause_programs(self, node: int) -> Mend:
        return self.pause(self._programs(node))

    def pause_host(self, node: int) -> Mend:
        return self.pause(self.cluster.processes(node) + self._programs(node))

    # Disks.

    def wipe(self, node: int) -> Mend:
        mend = self.crash(node)
        shutil.rmtree(self.cluster.path(node, "data"), ignore_errors=True)
        return mend

    def back_up(self, node: int) -> None:
        """A running node's files change under the copy, as they would under a backup."""
        backup = self.cluster.folder / f"backup-{node}"
        shutil.rmtree(backup, ignore_errors=True)
        attempt("cp", "-a", self.cluster.path(node, "data"), backup)

    def roll_back(self, node: int) -> Mend:
        """The disk becomes the backup, and the backup the disk, for the next time."""
        mend = self.crash(node)
        data, backup = self.cluster.path(node, "data"), self.cluster.folder / f"backup-{node}"
        swap = backup.with_suffix(".old")
        for source, target in (backup, swap), (data, backup), (swap, data):
            if source.exists():
                shutil.move(source, target)
        return mend

    def corrupt(self, node: int) -> Mend:
        mend = self.crash(node)
        log = self.cluster.path(node, "data") / "log"
        if log.exists() and log.stat().st_size:
            self._damage(log)
        return mend

    def _damage(self, file: Path) -> None:
        size = file.stat().st_size
        if self._draw.random() < 0.25:
            return os.truncate(file, self._draw.randrange(size))
        with file.open("r+b") as stream:
            for _ in range(self._draw.choice([1, 8, 64])):
                stream.seek(self._draw.randrange(size))
                stream.write(self._draw.randbytes(self._draw.choice([1, 512])))

    # Links.

    def cut(self, some: list[Link]) -> Mend:
        self.note(f"  drops {' '.join(f'{a}>{b}' for a, b in some)}")
        self.cluster.network.cut(some)
        return lambda: self.cluster.network.mend(some)

    def cut_off(self, node: int) -> Mend:
        return self.cut(links([node], self.cluster.others([node])))

    def split(self, node: int) -> Mend:
        side = [node, *self._draw.sample(self.cluster.others([node]), len(self.cluster.members) // 2 - 1)]
        return self.cut(links(side, self.cluster.others(side)))

    def mute(self, node: int) -> Mend:
        return self.cut(links([node], self.cluster.others([node]), both_ways=False))

    def deafen(self, node: int) -> Mend:
        return self.cut(links(self.cluster.others([node]), [node], both_ways=False))

    def cut_some_links(self, node: int) -> Mend:
        return self.cut(
            links([node], self._draw.sample(self.cluster.others([node]), self._draw.randint(1, 3)))
        )
