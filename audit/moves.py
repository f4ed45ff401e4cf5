"""What the user of the job on arrays does between two runs: other rank counts, loads, no launcher, `join`."""

import random
import signal
import time
from itertools import count
from pathlib import Path

from aftermath import Aftermath
from fdsm_rig.system import Process, Word, attempt, eventually, kill, require, send
from report import Promise

MOST_RANKS = 9
FIRST_SOLO = 30_000  # The attempt, which no job reaches.


class Moves:
    def __init__(self, aftermath: Aftermath, chance: random.Random) -> None:
        self.aftermath, self.chance = aftermath, chance
        self.cluster, self.report = aftermath.cluster, aftermath.report
        self.earlier: tuple[Path, Path] | None = None  # An image, and its cube.
        self.solos = count(FIRST_SOLO)

    def make(self, kind: str, victims: list[int]) -> None:
        cluster = self.cluster
        cluster.await_pulse()
        time.sleep(self.chance.uniform(0, 0.3))
        self.aftermath.end_job("fail-abandoned", victims)
        if kind == "reload":
            self.reload(victims)
        elif kind == "solo":
            self.solo(victims)
        elif kind == "join":
            self.join()
        cluster.ranks = self.chance.randint(1, MOST_RANKS)
        cluster.start(cluster.layout.nodes, resumes=True)
        cluster.await_pulse(list(cluster.programs.values()))

    def command(self, *words: Word) -> list[Word]:
        return [self.cluster.fdsm, *words, "--dir", self.cluster.dir]

    def cube(self, name: str) -> tuple[int, str]:
        words = self.command("dump", "--array", "cube", self.cluster.folder / name)
        return attempt(*words, env=self.cluster.environment)

    def expect_cube(self, choices: list[Path], may_be_closed: bool) -> None:
        name = self.aftermath.name("cube")
        status, output = self.cube(name)
        if status == 0:
            holds = (self.cluster.folder / name).read_bytes() in [path.read_bytes() for path in choices]
        else:
            holds = may_be_closed and "load" in output
        self.report.expect(Promise.LOADED, holds, f"{name} is none of", *choices, output)

    def reload(self, victims: list[int]) -> None:
        """Loads an earlier state over the checkpoint, with faults, and then the checkpoint's own."""
        cluster, begun = self.cluster, time.time()
        image, cube = (cluster.folder / self.aftermath.name(what) for what in ("image", "cube"))
        cluster.ask("dump", "--restore", image)
        cluster.ask("dump", "--array", "cube", cube)
        cluster.check_image(cube.name, begun).wait("the check of a dump")
        old_image, old_cube = self.earlier or (image, cube)
        self.earlier = image, cube
        whole = self.chance.random() < 0.6

        def load(image: Path, cube: Path) -> Process:
            what: list[Word] = ["--replace", image] if whole else ["--array", "cube", cube]
            return cluster.spawn(cluster.log("commands"), *self.command("load", *what))

        def load_whole(image: Path, cube: Path) -> float:
            start = time.monotonic()
            status = load(image, cube).wait("a load")
            self.report.expect(Promise.LOADED, status == 0, f"a load of {image} ended with {status}")
            return time.monotonic() - start

        seconds = load_whole(old_image, old_cube)
        self.expect_cube([old_cube], may_be_closed=False)
        for files in [(image, cube), (old_image, old_cube)]:
            loader = load(*files)
            loader.has_ended(within=self.chance.uniform(0.2, 1) * seconds)
            if self.chance.random() < 0.5:
                kill([loader])
            else:
                cluster.kill(self.chance.choice([victims, cluster.layout.nodes]))
                self.aftermath.bring_up()
            done = loader.wait("a load") == 0
            self.expect_cube([files[1]] if done else [cube, old_cube], may_be_closed=not done)
        load_whole(image, cube)
        self.aftermath.end_job("fail-in-the-dark", victims)
        self.expect_cube([cube], may_be_closed=False)

    def solo(self, victims: list[int]) -> None:
        """The program restores and checkpoints outside any job. Every other life is ended as it starts."""
        cluster = self.cluster
        cluster.ask("dump", "--restore", cluster.folder / "scrap")  # Until then, only the job may write.
        for life in range(4):
            node = self.chance.choice(cluster.layout.nodes)
            place = {"FDSM_SOCKET": str(cluster.path(node, "socket")),
                     "FDSM_AUDIT_ATTEMPT": str(next(self.solos))}
            program = cluster.spawn(cluster.log("solo"), *cluster.program(), env=place)
            if life % 2:
                cluster.await_pulse([program])
                paused = cluster.node_processes([other for other in victims if other != node])
                send(paused, signal.SIGSTOP)
                time.sleep(self.chance.uniform(0, 2.5))
                send(paused, signal.SIGCONT)
            time.sleep(self.chance.uniform(0, 0.8) ** 2)
            require(not program.has_ended(), "the program ended by itself")
            cluster.kill(self.chance.choice([[], [node], cluster.layout.nodes]))
            kill([program])
            self.aftermath.bring_up()

    def join(self) -> None:
        """Stands in for mpiexec, which ends all ranks when one has failed."""
        cluster = self.cluster
        nodes = self.chance.sample(cluster.layout.nodes, self.chance.randint(2, 6))
        runs: list[list[Word]] = [["--resume"], cluster.continuing_options()]
        for options in runs:
            place = {"PMI_SIZE": str(len(nodes)), "MPI_LOCALRANKID": "0",
                     "PMI_KVSNAME": self.aftermath.name("world")}
            joins = [cluster.spawn(cluster.log(f"join-{rank}"),
                                   *self.command("join", "--host", cluster.network.address(node)), *options,
                                   *cluster.lending_options(), "--", *cluster.program(),
                                   env=place | {"PMI_RANK": str(rank)})
                     for rank, node in enumerate(nodes)]
            cluster.await_pulse(joins)
            time.sleep(self.chance.uniform(0, 0.3))
            victim = self.chance.randrange(len(nodes))
            kill(self.chance.choice([joins[victim].descendants(), cluster.node_processes([nodes[victim]])]))
            statuses = eventually(lambda: [join.status() for join in joins if join.has_ended()],
                                  "a join ended with its rank")
            self.report.expect(Promise.JOINED, 0 not in statuses, f"joins ended with {statuses}")
            kill(joins + [rank for join in joins for rank in join.descendants()])
            self.aftermath.bring_up()
            nodes = self.chance.sample(cluster.layout.nodes, len(nodes))
