"""What the user of the job `steps` does to it: clean stops, drains, and going on from its archive."""

import random
import shutil
import signal
import time
from pathlib import Path

import history as h
from check import check_files
from cluster import Cluster
from copies import block_in, copies_in, step_of
from fdsm_rig.system import Word, attempt, eventually
from report import Promise, Report

STOPPED = 75
ATTEMPTS_A_CLUSTER = 1000  # A new cluster counts attempts anew, and their records must stay apart.


class Errands:
    def __init__(self, cluster: Cluster, report: Report, chance: random.Random) -> None:
        self.cluster, self.report, self.chance = cluster, report, chance
        self.read: set[Path] = set()
        self.clusters_lost = self.branches = 0

    def run(self, kind: str, victims: list[int]) -> None:
        self.cluster.await_pulse()
        eventually(lambda: copies_in(self.cluster.archive), "the archive had a copy")
        if kind == "drain":
            self.drain(victims)
        elif kind == "lose-disks":
            self.lose_disks()
        elif kind == "branch":
            self.branch()
        else:
            self.stop(victims[0], by_signal=kind == "stop-by-signal")

    def check_copies(self) -> None:
        cluster, image = self.cluster, self.cluster.folder / "copy"
        for copy in set(copies_in(cluster.archive)) - self.read:
            self.read.add(copy)
            try:
                image.write_bytes(block_in(copy))
                status, output = attempt(*cluster.recorder, "copy", image, step_of(copy))
            except (OSError, ValueError) as error:
                status, output = 1, str(error)
            if status == 0 or copy.exists():  # An old one may go at any time.
                self.report.expect(Promise.ARCHIVE, status == 0, f"{copy.name} is not that step", output)

    def resume(self, on_new_cluster: bool) -> None:
        self.clusters_lost += on_new_cluster
        self.cluster.environment["FDSM_AUDIT_EARLIER"] = str(self.clusters_lost * ATTEMPTS_A_CLUSTER)
        self.cluster.start(self.cluster.layout.nodes)
        self.cluster.await_pulse(list(self.cluster.programs.values()), times=1)

    def stop(self, node: int, by_signal: bool) -> None:
        cluster, start = self.cluster, time.time()
        if by_signal:
            cluster.programs[node].send(signal.SIGUSR1)
        else:
            cluster.ask("stop")
        statuses = {launcher.wait("a launcher that was to stop") for launcher in cluster.programs.values()}
        self.report.expect(Promise.CLEAN_STOP, statuses == {STOPPED}, f"it ended with {statuses}")
        archived = step_of(copies_in(cluster.archive)[-1])
        self.resume(on_new_cluster=cluster.durability == "memory")
        cluster.note(h.CLEAN_STOP, start)
        self.expect_restore(Promise.CLEAN_STOP, cluster.folder, start, archived)

    def drain(self, nodes: list[int]) -> None:
        cluster, start = self.cluster, time.time()
        cluster.ask("cluster", "drain", *nodes, "--timeout", "100s")
        cluster.await_pulse(times=1)
        cluster.note(h.CLEAN_STOP, start)
        self.report.expect(Promise.CLEAN_STOP, not any(map(cluster.ranks_on, nodes)), f"{nodes} have ranks")
        cluster.ask("cluster", "drain", *nodes, "--undo")
        cluster.await_pulse()

    def lose_disks(self) -> None:
        cluster = self.cluster
        cluster.kill(cluster.layout.nodes)
        start, archived = time.time(), step_of(copies_in(cluster.archive)[-1])
        shutil.rmtree(cluster.dir)
        cluster.note(h.FROM_ARCHIVE, start, archived)
        self.resume(on_new_cluster=True)
        self.expect_restore(Promise.UNARCHIVE, cluster.folder, start, archived)

    def branch(self) -> None:
        """Another job starts from a copy, compares all that it finds, and soon ends."""
        cluster = self.cluster
        self.branches += 1
        folder = cluster.folder / f"branch-{self.branches}"
        copy = self.chance.choice(copies_in(cluster.archive)[-2:])
        shutil.copytree(copy, folder / "archive" / copy.name)
        (folder / "stop").touch()
        words: list[Word] = [cluster.fdsm, "run", "-n", cluster.ranks, "--nodes", 5, "--no-bind",
                             "--dir", folder / "cluster",
                             "--from-archive", folder / "archive", "--from", step_of(copy), "--",
                             *cluster.recorder, cluster.workload, folder]
        status = cluster.spawn(folder / "log", *words, env={"FDSM_AUDIT_UNSHARED": "1"}).wait("a branch")
        self.report.expect(Promise.UNARCHIVE, status == 0, f"{folder.name} ended with {status}")
        self.expect_restore(Promise.UNARCHIVE, folder, 0, step_of(copy))
        origin = h.LAYOUT.pack(0, step_of(copy), 0, 0, 0, 0, 0, h.FROM_ARCHIVE, h.OK)
        (folder / "origin.history").write_bytes(origin)
        self.report.merge(folder.name, check_files(sorted(folder.glob("*.history")), None, 0, True))

    def expect_restore(self, promise: Promise, folder: Path, since: float, step: int) -> None:
        paths = [path for path in folder.glob("rank-*.history")
                 if int(path.stem.split("-")[2]) > since * h.SECOND]
        restores = [op for path in paths for op in h.read_history(path, 0)
                    if op.kind == h.RESTORE and op.code == h.OK]
        first = min(restores, key=lambda op: op.start, default=None)
        self.report.expect(promise, first is not None and first.value == step,
                           f"the copy is of step {step}", first)
