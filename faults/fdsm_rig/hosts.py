"""The hosts of one cluster, as the `fdsm` command starts, changes and describes them."""

import json
import os
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from .network import Network
from .system import PATIENCE, Process, Word, attempt, run


@dataclass(frozen=True)
class Whereabouts:
    owner: int
    keepers: list[int]


class Hosts:
    """Everything lies under `folder`. `settings` are options for a new cluster, such as its size."""

    def __init__(
        self, fdsm: Path, folder: Path, network: Network, nodes: int, settings: Sequence[Word]
    ) -> None:
        self.fdsm, self.folder, self.dir, self.network = fdsm, folder, folder / "cluster", network
        self.environment = {"FDSM_NODES": "separate"}  # For all that is started from now on.
        self._settings = settings
        (folder / "hosts").write_text("".join(network.address(node) + "\n" for node in range(nodes)))
        (folder / "key").touch(0o600)
        (folder / "key").write_text(os.urandom(32).hex())

    def path(self, node: int, name: str) -> Path:
        return self.dir / f"node-{node}" / name

    def node_process(self, node: int) -> Process | None:
        return Process.named_in(self.path(node, "pid"), self.dir)

    def spawn(self, log: Path, *command: Word, env: dict[str, str] | None = None) -> Process:
        return Process.start(command, log, self.environment | (env or {}))

    def _site_options(self, node: int) -> list[Word]:
        return [
            *("--dir", self.dir, "--hosts", self.folder / "hosts", "--key", self.folder / "key"),
            *("--host", self.network.address(node), *self._settings),
        ]

    def bring_up(self, node: int, log: Path, *options: Word) -> Process:
        """`fdsm cluster up` on that node's host."""
        return self.spawn(log, self.fdsm, "cluster", "up", *options, *self._site_options(node))

    def launch(self, node: int, log: Path, *job: Word, env: dict[str, str] | None = None) -> Process:
        """`fdsm run` on that node's host."""
        return self.spawn(log, self.fdsm, "run", *self._site_options(node), *job, env=env)

    def run_node(self, node: int, log: Path) -> Process:
        """Just the node, as our child, and in our session."""
        return self.spawn(log, self.fdsm, "node", "--dir", self.dir, "--node", node, "--quiet")

    def ask(self, *words: Word) -> str:
        """The command must succeed."""
        return run(self.fdsm, *words, "--dir", self.dir, env=self.environment)

    def is_healthy(self, wait: float = 0) -> bool:
        return attempt(self.fdsm, "status", "--dir", self.dir, "--wait", wait, env=self.environment)[0] == 0

    def counters(self) -> str:
        """What `fdsm top --json` prints, or nothing if no node answers."""
        words: list[Word] = [self.fdsm, "top", "--json", "--dir", self.dir]
        return attempt(*words, env=self.environment, errors=False)[1]

    def pending(self) -> str:
        """What each node is waiting for."""
        words: list[Word] = ["timeout", PATIENCE, self.fdsm, "doctor", "--dir", self.dir, "--pending"]
        return attempt(*words, env=self.environment)[1]

    def where(self, offset: int) -> Whereabouts:
        found = json.loads(self.ask("where", offset, "--json", "--timeout", PATIENCE))
        return Whereabouts(found["owner"], found["keepers"])
