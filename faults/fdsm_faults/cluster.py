"""A cluster on this machine in which each node stands for a host."""

import signal
from dataclasses import dataclass
from pathlib import Path

from fdsm_rig.disk import Disk
from fdsm_rig.hosts import Hosts
from fdsm_rig.network import Network
from fdsm_rig.system import IS_ROOT, Process, Word, eventually, kill, require, send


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
    sync: str | None
    layout: str
    overlap: bool
    no_lending: bool

    def program(self, name: str) -> Path:
        return self.prefix / "bin" / name


class Cluster(Hosts):
    size = 64 << 20

    def __init__(self, setup: Setup, folder: Path) -> None:
        network = Network(setup.isolated, slots=None if setup.one_address else 1)
        settings: list[Word] = [
            *("--size", self.size, "--durability", setup.durability),
            *("--lease", f"{round(setup.lease * 1000)}ms"),
            *(["--memory", setup.memory] if setup.memory else []),
        ]
        super().__init__(setup.program("fdsm"), folder, network, setup.nodes, settings)
        self.setup = setup
        self.members = list(range(setup.nodes))
        self.running: dict[int, Process] = {}
        self.disks: list[Disk] = []
        self._next_node = setup.nodes
        self._starters: list[Process] = []

    def use_own_disks(self) -> None:
        """Before it is founded. A power cut then loses what was not synced. It needs root."""
        if IS_ROOT and self.setup.isolated and Path("/dev/loop-control").exists():
            self.disks = [Disk(self.folder / f"disk-{n}", self.dir / f"node-{n}", "1G") for n in self.members]

    def found(self) -> None:
        log = self.folder / "founding.log"
        hosts = self.members[:1] if self.setup.one_address else self.members
        self._starters = [self.bring_up(node, log) for node in hosts]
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

    def processes(self, node: int) -> list[Process]:
        """What runs on that host, apart from programs."""
        return [self.running[node]] if node in self.running else []

    def send(self, node: int, number: signal.Signals) -> None:
        send(self.processes(node), number)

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
        process = self.running[node] = self.run_node(node, self.path(node, "log"))
        eventually(lambda: socket.exists() or process.has_ended(), f"node {node} started")
        self.check_alive()

    def check_alive(self) -> None:
        for node, process in self.running.items():
            require(
                not process.has_ended(),
                f"node {node} ended by itself, with status {process.status()}; see {self.path(node, 'log')}",
            )

    def await_healthy(self) -> None:
        def healthy() -> bool:
            self.check_alive()
            return self.is_healthy(wait=1)

        eventually(healthy, "every shard had all its keepers again")

    def add(self) -> int:
        node, self._next_node = self._next_node, self._next_node + 1
        slots = len(self.members) + 1 if self.setup.one_address else 1
        self.ask("cluster", "add", f"{self.network.address(node)}:{slots}")
        self.start(node)
        self.members.append(node)
        return node

    def retire(self, node: int) -> None:
        """Returns when the cluster no longer needs it, and it has been stopped."""
        self.ask("cluster", "retire", node)
        self.await_healthy()
        self.members.remove(node)
        self.kill([node])

    def others(self, nodes: list[int]) -> list[int]:
        return [node for node in self.members if node not in nodes]
