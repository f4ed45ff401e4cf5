"""Ends the racing job for good, and then does what its user would, before the job is resumed."""

import random
import signal
import time
from itertools import compress, cycle

import history as h
from cluster import Cluster
from fdsm_rig.system import Word, attempt, eventually, kill, require, send
from report import Promise, Report

FAILURE_STATUS = 3  # Of the rank that finds the file `fail`.
UNRESTORED_SECONDS = 24 * 1.25 + 5  # 24 leases, and time to save an ended attempt's stores.


class Aftermath:
    def __init__(self, cluster: Cluster, report: Report, chance: random.Random) -> None:
        self.cluster, self.report, self.chance = cluster, report, chance
        self.remedies = cycle([(True, False), (False, True), (True, True), (False, False)])
        self.count = 0

    def name(self, what: str) -> str:
        self.count += 1
        return f"{what}-{self.count}"

    def note(self, kind: int, start: float, value: int = 0) -> None:
        wait = int((time.time() - start) * h.SECOND)
        record = h.LAYOUT.pack(int(start * h.SECOND), value, wait, 0, 0, 0, 0, kind, h.OK)
        (self.cluster.folder / f"{self.name('user')}.history").write_bytes(record)

    def look(self, mode: str) -> None:
        name = self.name(mode)
        self.cluster.record(mode, self.chance.choice(self.cluster.layout.nodes), name).wait(name)

    def dump(self, option: str, name: str = "scrap") -> tuple[int, str]:
        cluster = self.cluster
        words: list[Word] = [cluster.fdsm, "dump", "--dir", cluster.dir, option, cluster.folder / name]
        return attempt(*words, env=cluster.environment)

    def end_job(self, kind: str, victims: list[int]) -> None:
        """The victims lose their disks as well, so whatever is read afterwards was on three hosts."""
        cluster, nodes = self.cluster, self.cluster.layout.nodes
        launchers = list(cluster.programs.values())
        if kind == "fail-by-exit":
            (cluster.folder / "fail").touch()
            statuses = {launcher.wait("a launcher whose rank failed") for launcher in launchers}
            self.report.expect(Promise.RECOVERY, statuses == {FAILURE_STATUS}, f"it ended with {statuses}")
        elif kind == "fail-by-restarts":
            def have_given_up() -> bool:
                kill([rank for node in nodes for rank in cluster.ranks_on(node)][:1])
                return all(launcher.has_ended() for launcher in launchers)

            eventually(have_given_up, "the job used up its restarts", interval=0.002)
        elif kind == "fail-abandoned":
            send([*launchers, *cluster.node_processes(victims)], signal.SIGSTOP)
            kill([*launchers, *cluster.below_programs(nodes)])
        elif kind == "fail-unrestored":  # The next attempt never comes to its restore.
            (cluster.folder / "dawdle").touch()
            kill([rank for node in nodes for rank in cluster.ranks_on(node)][:1])
            time.sleep(UNRESTORED_SECONDS)
            self.note(h.LEFT_ALONE, time.time())
        cluster.kill(nodes if kind in ("fail-in-the-dark", "fail-unrestored") else victims)
        (cluster.folder / "dawdle").unlink(missing_ok=True)
        for node in victims:
            cluster.wipe(node)
            if cluster.disks:
                cluster.disks[node].settle()
        self.bring_up()

    def bring_up(self) -> None:
        self.cluster.start_nodes(self.cluster.layout.nodes)
        require(self.cluster.becomes_healthy(time.monotonic() + 60), "never healthy after the job's end")

    def fail(self, kind: str, victims: list[int]) -> None:
        self.end_job(kind, victims)
        self.look("meddle")
        self.look("inspect")
        accepts, restores = next(self.remedies)
        for remedy in compress([self.accept_loss, self.restore], [accepts, restores]):
            remedy()
            self.look("inspect")
        options = ["--resume"] if accepts and self.cluster.is_varied else []  # Another command has run.
        self.cluster.start(self.cluster.layout.nodes, *options)

    def accept_loss(self) -> None:
        cluster = self.cluster
        if cluster.is_varied:
            launchers = [cluster.launch(node, cluster.log("commands"), "-n", 2, "--accept-loss", "--", "true")
                         for node in cluster.layout.nodes]
            statuses = {launcher.wait("run --accept-loss") for launcher in launchers}
            self.report.expect(Promise.SERVED, statuses == {0}, f"run --accept-loss ended with {statuses}")
        else:
            status, output = self.dump("--accept-loss")
            self.report.expect(Promise.SERVED, status == 0, f"dump --accept-loss ended with {status}", output)

    def restore(self) -> None:
        start, name = time.time(), self.name("restored")
        status, output = self.dump("--restore", name)
        require(status == 0, f"dump --restore ended with {status}: {output}")
        self.cluster.check_image(name, start).wait("the check of an image")
        (image,) = h.read_history(self.cluster.folder / f"{name}.history", 0)
        self.note(h.LONE_RESTORE, start, image.extra)

    def finished(self) -> None:
        """A job that has finished loses nothing, even to a power cut."""
        self.note(h.FINISHED, time.time())
        self.end_job("fail-in-the-dark", self.cluster.layout.pick(self.chance, 2))
        self.look("inspect")
