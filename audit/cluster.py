"""The audit's programs on the rig's hosts, and what it does to their processes and disks."""

import contextlib
import random
import shutil
import signal
import time
from collections.abc import Iterable, Sequence
from itertools import count
from pathlib import Path

from fdsm_rig.disk import Disk
from fdsm_rig.hosts import Hosts
from fdsm_rig.layout import Layout
from fdsm_rig.network import Network
from fdsm_rig.system import IS_ROOT, Process, Word, attempt, eventually, kill, require, run, send
from history import LAYOUT, NEW_RUN, OK, SECOND, grouped
from steps import MAX_LOST_SECONDS

STAMPED = ("race", "rumour")  # See stamps.py.
ON_IMAGES = ("load", *STAMPED, "rewind", "arrays")  # Their hosts get file systems of their own.
WRAPPER = ("sh", "-c", '"$@" | cat', "sh")  # Its own status is 0, whatever becomes of the program.


def recorder_in(binaries: Path) -> list[Word]:
    return [binaries / "fdsm-recorder", "audit"]


class Cluster(Hosts):
    """Each node has a program: the recorder, or for a job, its machine's launcher, which starts it."""

    def __init__(self, binaries: Path, folder: Path, durability: str, workload: str, layout: Layout,
                 variant: str) -> None:
        run("ip", "link", "set", "lo", "up")
        limit = ["--memory", layout.memory] if layout.memory else []
        size = {"rewind": "256M", "arrays": "64M"}.get(workload, "16M")  # Only large shards seat writers.
        super().__init__(binaries / "fdsm", folder, Network(isolated=True, slots=layout.slots),
                         len(layout.nodes), ["--size", size, "--durability", durability, *limit])
        self.recorder, self.layout, self.ranks = recorder_in(binaries), layout, layout.ranks
        self.workload, self.is_job = workload, workload != "load"
        self.is_varied, self.restores = variant == "varied", variant != "unrestored"
        self.is_wrapped = self.is_varied and workload in STAMPED
        if variant:
            self.environment[f"FDSM_AUDIT_{variant.upper()}"] = "1"
        self.archive, self.durability = folder / "archive", durability
        self.notes = count()
        self.programs: dict[int, Process] = {}
        self.onlookers: dict[int, Process] = {}
        self.disks = [Disk(folder / f"disk-{node}", self.dir / f"node-{node}") for node in layout.nodes
                      if IS_ROOT and durability == "disk" and workload in ON_IMAGES]

    def install(self, binaries: Path) -> None:
        """From now on, starts this build's nodes, and gives programs its library."""
        library = next(binaries.parent.rglob("libfdsm.so.0"))
        self.fdsm, self.environment["LD_LIBRARY_PATH"] = binaries / "fdsm", str(library.parent)
        if not self.is_job:  # A job must keep its command. A load may ask only what its build promised.
            self.recorder = recorder_in(binaries)

    def lending_options(self) -> list[Word]:
        return [] if self.layout.lends else ["--no-lending"]

    def continuing_options(self) -> list[Word]:
        """Builds that have no --continue go on unasked."""
        return ["--continue"] if "--continue" in attempt(self.fdsm, "run", "--help")[1] else []

    def log(self, name: str) -> Path:
        return self.folder / f"{name}.log"

    def note(self, kind: int, start: float, value: int = 0) -> None:
        """Puts on record what the audit itself has done from `start` until now."""
        wait = int((time.time() - start) * SECOND)
        record = LAYOUT.pack(int(start * SECOND), value, wait, 0, 0, 0, 0, kind, OK)
        (self.folder / f"user-{next(self.notes)}.history").write_bytes(record)

    def record(self, mode: str, node: int, name: str, *more: Word, alias: int = 0) -> Process:
        return self.spawn(self.log(name), *self.recorder, mode, self.path(node, "socket"), node + alias,
                          self.folder / f"{name}.history", *more)

    def image_checker(self, name: str, begun: float) -> list[Word]:
        return [*self.recorder, "image", self.workload, self.folder / name, self.folder / f"{name}.history",
                int(begun * SECOND)]

    def check_image(self, name: str, begun: float) -> Process:
        return self.spawn(self.log(name), *self.image_checker(name, begun))

    def dump(self, name: str) -> Process:
        """In the background. A dump that fails leaves no history, and one that succeeds is checked."""
        part = {"tiles": "--array torus", "arrays": "--array cube"}.get(self.workload, "")
        script = f'"$1" dump {part} --dir "$2" "$3" && shift 3 && "$@"'
        return self.spawn(self.log(name), "sh", "-c", script, "sh", self.fdsm, self.dir, self.folder / name,
                          *self.image_checker(name, time.time()))

    def freeze_dump(self, dump: Process, name: str) -> list[Process]:
        """Once it has begun to write, so that it reads the rest after a fault."""
        while not dump.has_ended(0.001):
            with contextlib.suppress(FileNotFoundError):
                if (self.folder / f"{name}.partial").stat().st_size:
                    break
        frozen = dump.descendants()
        send(frozen, signal.SIGSTOP)
        return frozen

    def start_nodes(self, nodes: Iterable[int]) -> None:
        """These outlive a job that is started on them."""
        hosts = grouped(nodes, self.network.address).values()
        for starter in [self.bring_up(its[0], self.log("commands"), "--no-wait") for its in hosts]:
            starter.wait("fdsm cluster up")

    def program(self) -> list[Word]:
        return [*(WRAPPER if self.is_wrapped else ()), *self.recorder, self.workload, self.folder]

    def await_pulse(self, programs: Sequence[Process] = (), times: int = 2) -> None:
        """Waits for checkpoints, of which the second is taken whole from now on. The programs must last."""
        def has_come() -> bool:
            require(not any(program.has_ended() for program in programs), "a program ended by itself")
            return pulse.exists()

        pulse = self.folder / "pulse"
        for _ in range(times):
            pulse.unlink(missing_ok=True)
            eventually(has_come, "the job took a checkpoint")

    def launch_job(self, node: int, *options: Word) -> Process:
        if self.workload == "steps":
            options += ("--max-lost", f"{MAX_LOST_SECONDS}s", "--stop-on", "USR1",
                        "--archive", self.archive, "--archive-every", "3s")
        return self.launch(node, self.log(f"host-{node}"), "-n", self.ranks, *options,
                           *self.lending_options(), "--no-bind", "--", *self.program())

    def start(self, nodes: Iterable[int], resumes: bool = False) -> None:
        if self.programs and self.is_job and all(launcher.has_ended() for launcher in self.programs.values()):
            self.note(NEW_RUN, time.time())
        options: list[Word] = ["--resume"] if resumes else self.continuing_options()
        for its in grouped(nodes, self.network.address).values():
            if self.is_job:
                launcher = self.launch_job(its[0], *options)
                self.programs.update(dict.fromkeys(self.launched_with(its), launcher))
            else:
                self.bring_up(its[0], self.log("commands"), "--no-wait")

    def launched_with(self, nodes: list[int]) -> list[int]:
        """A job's launcher takes all its host's nodes with it, also where those otherwise fail singly."""
        if not (self.is_job and self.layout.singly):
            return nodes
        hosts = set(map(self.network.address, nodes))
        return [node for node in self.layout.nodes if self.network.address(node) in hosts]

    def add_host(self) -> None:
        address = self.network.address(len(self.layout.nodes))
        self.ask("cluster", "add", address)
        self.ask("cluster", "up", "--no-wait", "--host", address)

    def becomes_healthy(self, until: float) -> bool:
        while not self.is_healthy(wait=1):
            if time.monotonic() > until:
                return False
            time.sleep(0.2)
        return True

    def node_processes(self, nodes: list[int]) -> list[Process]:
        return [process for node in nodes if (process := self.node_process(node))]

    def clients(self, nodes: list[int]) -> list[Process]:
        onlookers = [self.onlookers[node] for node in nodes if node in self.onlookers]
        return self.below_programs(nodes) + [child for parent in onlookers for child in parent.descendants()]

    def below_programs(self, nodes: list[int]) -> list[Process]:
        programs = dict.fromkeys(self.programs[node] for node in nodes)
        below = [process for program in programs for process in program.descendants()]
        if self.is_job and (self.layout.machines == 1 or self.layout.singly):
            sockets = [self.path(node, "socket") for node in nodes]
            below = [rank for rank in below if any(map(rank.mentions, sockets))]
        not_clients = {process.pid for process in self.node_processes(nodes)}
        return [process for process in below if process.pid not in not_clients]

    def kill_a_program(self) -> None:
        """A rank, but not its wrapper."""
        for rank in [rank for node in self.layout.nodes for rank in self.ranks_on(node)][:1]:
            kill([program for program in (rank, *rank.descendants()) if self.is_program(program)][:1])

    def is_program(self, process: Process) -> bool:
        with contextlib.suppress(OSError):
            return Path(f"/proc/{process.pid}/exe").readlink() == self.recorder[0]
        return False

    def ranks_on(self, node: int) -> list[Process]:
        found = (Process.named_in(file, self.path(node, "socket")) for file in self.dir.glob("rank-*.pid"))
        return [rank for rank in found if rank]

    def host_processes(self, nodes: list[int]) -> list[Process]:
        nodes = self.launched_with(nodes)
        return [self.programs[node] for node in nodes] + self.node_processes(nodes) + self.clients(nodes)

    def kill(self, nodes: list[int]) -> None:
        kill(self.host_processes(nodes) if self.is_job else self.node_processes(nodes))
        for node in nodes if self.disks else []:
            shutil.copy(self.path(node, "log"), self.log(f"node-{node}-until-{time.time():.0f}"))
            self.disks[node].cut_power()

    def bounce(self, nodes: list[int], copy_files: bool) -> None:
        """Kills the nodes alone, and has them started again at once. In a job their launchers do that."""
        processes = self.node_processes(nodes)
        for path in [self.path(node, "incarnation") for node in nodes if copy_files]:
            Path(shutil.copy2(path, path.with_suffix(".copy"))).replace(path)  # Nobody has locked the copy.
        kill(processes)
        for node in [] if self.is_job else nodes:
            self.run_node(node, self.log("commands"))

    def wipe(self, node: int) -> None:
        shutil.rmtree(self.path(node, "data"))

    def snapshot(self, node: int) -> None:
        copy, processes = self.folder / f"snapshot-{node}", self.node_processes([node])
        shutil.rmtree(copy, ignore_errors=True)
        for process in processes:
            process.stop()
        shutil.copytree(self.path(node, "data"), copy)
        send(processes, signal.SIGCONT)

    def roll_back(self, node: int) -> None:
        self.wipe(node)
        shutil.move(self.folder / f"snapshot-{node}", self.path(node, "data"))

    def corrupt(self, node: int, chance: random.Random) -> None:
        path = max(self.path(node, "data").iterdir(), key=lambda path: path.stat().st_size)
        size = path.stat().st_size
        with path.open("r+b") as file:
            for _ in range(200):
                file.seek(chance.randrange(size))
                file.write(chance.randbytes(1))
