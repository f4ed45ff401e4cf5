"""A cluster on this machine in which each node stands for a host."""

import json
import signal
from dataclasses import dataclass
from pathlib import Path

from .network import Network
from .system import PATIENCE, Process, Word, attempt, eventually, kill, require, run


@dataclass(frozen=True)
class Setup:
    prefix: Path  # Of the build or installation.
    isolated: bool
    nodes: int
    one_address: bool
    durability: str
    lease: float
    seed: int
    seconds: float
    faults: int
    pages: int
    memory: str | None

    def program(self, name: str) -> Path:
        return self.prefix / "bin" / name


@dataclass(frozen=True)
class Whereabouts:
    owner: int
    keepers: list[int]


class Cluster:
    size = 64 << 20

    def __init__(self, setup: Setup, folder: Path) -> None:
        self.setup = setup
        self.folder = folder
        self.dir = folder / "cluster"
        self.fdsm = setup.program("fdsm")
        self.network = Network(setup.isolated, setup.one_address)
        self.members = list(range(setup.nodes))
        self.running: dict[int, Process] = {}
        self._next_node = setup.nodes
        self._starters: list[Process] = []
        (folder / "hosts").write_text("".join(self.network.address(node) + "\n" for node in self.members))

    def path(self, node: int, name: str) -> Path:
        return self.dir / f"node-{node}" / name

    def site_options(self, node: int) -> list[Word]:
        return [
            *("--dir", self.dir, "--hosts", self.folder / "hosts", "--key", self.folder / "key"),
            *("--host", self.network.address(node), "--size", self.size),
            *("--durability", self.setup.durability, "--lease", f"{round(self.setup.lease * 1000)}ms"),
            *(["--memory", self.setup.memory] if self.setup.memory else []),
        ]

    def found(self) -> None:
        log = self.folder / "founding.log"
        self._starters = [
            Process.start([self.fdsm, "cluster", "up", *self.site_options(node)], log)
            for node in (self.members[:1] if self.setup.one_address else self.members)
        ]
        statuses = [starter.wait("fdsm cluster up") for starter in self._starters]
        self._find_nodes()
        require(not any(statuses), f"the cluster did not come up: {log.read_text()}")
        self.await_healthy()

    def _find_nodes(self) -> None:
        self.running |= {node: process for node in self.members if (process := self.node_process(node))}

    def close(self) -> None:
        kill(self._starters)
        self._find_nodes()
        self.kill(list(self.running))

    def node_process(self, node: int) -> Process | None:
        return Process.named_in(self.path(node, "pid"), self.dir)

    def processes(self, node: int) -> list[Process]:
        """What runs on that host, apart from programs."""
        return [self.running[node]] if node in self.running else []

    def send(self, node: int, number: signal.Signals) -> None:
        for process in self.processes(node):
            process.send(number)

    def kill(self, nodes: list[int]) -> None:
        kill([process for node in nodes for process in self.processes(node)])
        for node in nodes:
            self.running.pop(node, None)

    def node_was_killed(self, node: int) -> None:
        self.kill([node])

    def start(self, node: int) -> None:
        """Returns when it accepts programs. It may not have caught up."""
        if node in self.running:
            return
        socket = self.path(node, "socket")
        socket.parent.mkdir(mode=0o700, exist_ok=True)
        socket.unlink(missing_ok=True)
        command: list[Word] = [self.fdsm, "node", "--dir", self.dir, "--node", node, "--quiet"]
        process = self.running[node] = Process.start(command, self.path(node, "log"))
        eventually(lambda: socket.exists() or process.has_ended(), f"node {node} started")
        self.check_alive()

    def check_alive(self) -> None:
        for node, process in self.running.items():
            require(
                not process.has_ended(),
                f"node {node} ended by itself, with status {process.status()}; see {self.path(node, 'log')}",
            )

    def is_healthy(self, wait: float = 0) -> bool:
        return attempt(self.fdsm, "status", "--dir", self.dir, "--wait", wait)[0] == 0

    def await_healthy(self) -> None:
        def healthy() -> bool:
            self.check_alive()
            return self.is_healthy(wait=1)

        eventually(healthy, "every shard had all its keepers again")

    def pending(self) -> str:
        """What each node is waiting for."""
        return attempt("timeout", PATIENCE, self.fdsm, "doctor", "--dir", self.dir, "--pending")[1]

    def where(self, offset: int) -> Whereabouts:
        found = json.loads(
            run(self.fdsm, "where", offset, "--dir", self.dir, "--json", "--timeout", PATIENCE)
        )
        return Whereabouts(found["owner"], found["keepers"])

    def add(self) -> int:
        node, self._next_node = self._next_node, self._next_node + 1
        slots = len(self.members) + 1 if self.setup.one_address else 1
        run(self.fdsm, "cluster", "add", "--dir", self.dir, f"{self.network.address(node)}:{slots}")
        self.start(node)
        self.members.append(node)
        return node

    def retire(self, node: int) -> None:
        """Returns when the cluster no longer needs it, and it has been stopped."""
        run(self.fdsm, "cluster", "retire", "--dir", self.dir, node)
        self.await_healthy()
        self.members.remove(node)
        self.kill([node])

    def others(self, nodes: list[int]) -> list[int]:
        return [node for node in self.members if node not in nodes]
