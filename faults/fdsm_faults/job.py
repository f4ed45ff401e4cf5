"""A cluster whose hosts each run `fdsm run`, with the pacer in its ranks."""

import signal
from pathlib import Path

from fdsm_rig.system import Process, Skipped, Word, eventually, kill, require

from .cluster import Cluster, Setup


class Job(Cluster):
    """`running` holds the launchers. Each starts its own node again when that dies."""

    size = 256 << 20

    def __init__(self, setup: Setup, folder: Path) -> None:
        super().__init__(setup, folder)
        self.ranks = setup.nodes - 1
        self.command: list[Word] = []
        self.options: list[Word] = ["--no-lending"] if setup.no_lending else []
        self.output = folder / "job.log"
        self._gate, self._events, self.trap = folder / "gate", folder / "events", folder / "trap"
        self._events.touch()
        self._noted: list[tuple[str, int]] = []
        self._bytes_read = 0

    def found(self) -> None:
        if self.setup.one_address:
            raise Skipped("each launcher needs an address of its own")
        for node in self.members:
            self.start(node)

    def start(self, node: int) -> None:
        if node not in self.running:
            pacer = {
                "LD_PRELOAD": self.setup.prefix / "lib" / "fdsm" / "libfdsm-pacer.so",
                "FDSM_PACER_GATE": self._gate,
                "FDSM_PACER_EVENTS": self._events,
                "FDSM_PACER_TRAP": self.trap,
            }
            job: list[Word] = ["-n", self.ranks, *self.options, "--continue", "--", *self.command]
            environment = {name: str(path) for name, path in pacer.items()}
            self.running[node] = self.launch(node, self.output, *job, env=environment)

    def processes(self, node: int) -> list[Process]:
        found = [self.running.get(node), self.node_process(node)]
        return [process for process in found if process]

    def programs(self, node: int) -> list[Process]:
        found = (Process.named_in(file, self.path(node, "socket")) for file in self.dir.glob("rank-*.pid"))
        return [process for process in found if process]

    def kill(self, nodes: list[int]) -> None:
        # A launcher that saw its node die would start another.
        for node in nodes:
            self.send(node, signal.SIGSTOP)
        super().kill(nodes)

    def node_was_killed(self, node: int) -> None:
        pass

    def check_alive(self) -> None:
        for node, launcher in self.running.items():
            require(
                not launcher.has_ended(),
                f"host {node} left the job, with {launcher.status()}; see {self.output}",
            )

    def close(self) -> None:
        ranks = [process for node in self.members for process in self.programs(node)]
        self.kill(self.members)
        kill(ranks)

    def allow(self, step: int) -> None:
        draft = self._gate.with_suffix(".new")
        draft.write_text(str(step))
        draft.replace(self._gate)

    def events(self) -> list[tuple[str, int]]:
        """Rank 0's notes, with steps: checkpoint, saving, saved, trapped, stepped, restore and restored."""
        with self._events.open("rb") as file:
            file.seek(self._bytes_read)
            lines = file.read().split(b"\n")[:-1]
        self._bytes_read += sum(len(line) + 1 for line in lines)
        self._noted += [(event.decode(), int(step)) for event, step in map(bytes.split, lines)]
        return self._noted

    def await_event(self, names: tuple[str, ...], step: int = 0, after: int = 0) -> None:
        def happened() -> bool:
            self.check_alive()
            return any(name in names and reached >= step for name, reached in self.events()[after:])

        eventually(happened, f"the job noted {' or '.join(names)} at step {step} or later", interval=0.0005)
