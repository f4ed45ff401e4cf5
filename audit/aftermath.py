"""Ends a job on stamped cells for good, and then does what its user would, before the job is resumed."""

import random
import signal
import time
from collections.abc import Callable
from itertools import compress, cycle

import history as h
from cluster import Cluster
from fdsm_rig.system import Process, Word, attempt, eventually, kill, require, send
from report import Promise, Report

FAILURE_STATUS = 3  # Of the rank that finds the file `fail`.
UNRESTORED_SECONDS = 24 * 1.25 + 5  # 24 leases, and time to save an ended attempt's stores.
IN_THE_DARK = ("fail-in-the-dark", "fail-unrestored", "fail-early", "fail-apart")  # They end in a power cut.


class Aftermath:
    def __init__(self, cluster: Cluster, report: Report, chance: random.Random) -> None:
        self.cluster, self.report, self.chance = cluster, report, chance
        self.remedies = cycle([(True, False), (False, True), (True, True), (False, False)])
        self.count = 0

    def name(self, what: str) -> str:
        self.count += 1
        return f"{what}-{self.count}"

    def look(self, mode: str, *more: Word) -> None:
        name = self.name(mode)
        self.cluster.record(mode, self.chance.choice(self.cluster.layout.nodes), name, *more).wait(name)

    def inspect(self) -> None:
        self.look("inspect", self.cluster.workload)

    def stray(self) -> None:
        node, other = self.chance.sample(self.cluster.layout.nodes, 2)
        name = self.name("stray")
        self.cluster.record("stray", node, name, self.cluster.path(other, "socket")).wait(name)

    def dump(self, option: str, name: str = "scrap") -> tuple[int, str]:
        cluster = self.cluster
        words: list[Word] = [cluster.fdsm, "dump", "--dir", cluster.dir, option, cluster.folder / name]
        return attempt(*words, env=cluster.environment)

    def expect_end(self, launchers: list[Process], *allowed: int) -> None:
        statuses = {launcher.wait("a launcher whose rank failed") for launcher in launchers}
        self.report.expect(Promise.VERDICT, any(statuses == {status} for status in allowed),
                           f"it ended with {statuses}, and not with one of {allowed}")

    def end_job(self, kind: str, victims: list[int]) -> None:
        """The victims lose their disks as well, so whatever is read afterwards was on three hosts."""
        cluster, nodes = self.cluster, self.cluster.layout.nodes
        launchers = list(cluster.programs.values())
        if kind == "fail-by-exit":
            (cluster.folder / "fail").touch()
            self.expect_end(launchers, FAILURE_STATUS)
        elif kind == "fail-by-restarts":
            def have_given_up() -> bool:
                cluster.kill_a_program()
                return all(launcher.has_ended() for launcher in launchers)

            eventually(have_given_up, "the job used up its restarts", interval=0.002)
            # Only its wrapper knows what ended a program that had not yet loaded the library.
            self.expect_end(launchers, 128 + signal.SIGKILL, *[1] * cluster.is_wrapped)
        elif kind == "fail-abandoned":
            send([*launchers, *cluster.node_processes(victims)], signal.SIGSTOP)
            kill([*launchers, *cluster.below_programs(nodes)])
        elif kind in ("fail-unrestored", "fail-early"):  # The next attempt never comes to its restore.
            (cluster.folder / "dawdle").touch()
            cluster.kill_a_program()
            time.sleep(UNRESTORED_SECONDS if kind == "fail-unrestored" else self.chance.uniform(0.5, 1.5))
            if kind == "fail-unrestored":
                cluster.note(h.LEFT_ALONE, time.time())
        elif kind == "fail-apart":  # No save ends in the last moments, so no answer may rest on one.
            cluster.network.cut_only((one, other) for one in nodes for other in nodes if one != other)
            time.sleep(self.chance.uniform(0.2, 0.8))
        cluster.kill(nodes if kind in IN_THE_DARK else victims)
        cluster.network.cut_only([])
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
        remedies: list[Callable[[], None]] = []
        if self.cluster.restores:
            self.look("meddle")
            self.expect_refusal()
            remedies += compress([self.accept_loss, self.restore], next(self.remedies))
        self.inspect()
        self.stray()
        for remedy in remedies:
            remedy()
            self.expect_refusal("--continue")
            self.inspect()
        self.cluster.start(self.cluster.layout.nodes, resumes=bool(remedies) or not self.cluster.restores)

    def expect_refusal(self, *options: str) -> None:
        """The inspection that follows shows that it has put nothing back."""
        cluster, pulse = self.cluster, self.cluster.folder / "pulse"
        pulse.unlink(missing_ok=True)
        hosts = h.grouped(cluster.layout.nodes, cluster.network.address).values()
        launchers = [cluster.launch_job(nodes[0], *options) for nodes in hosts]
        eventually(lambda: pulse.exists() or all(launcher.has_ended() for launcher in launchers),
                   "the job's command was refused")
        statuses = {launcher.status() for launcher in launchers}
        self.report.expect(Promise.ASKED, statuses.isdisjoint({0, None}), f"{options} gave {statuses}")
        kill([*launchers, *(rank for node in cluster.layout.nodes for rank in cluster.ranks_on(node))])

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
        self.cluster.note(h.LONE_RESTORE, start, image.extra)

    def finished(self) -> None:
        """A job that has finished loses nothing, even to a power cut."""
        self.cluster.note(h.FINISHED, time.time())
        self.end_job("fail-in-the-dark", self.cluster.layout.pick(self.chance, 2))
        self.inspect()
