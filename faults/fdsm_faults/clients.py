"""Recorders on a cluster's nodes: a crowd that makes a random load, and puppets that do as they are told."""

import itertools
import os
import random
import select
import signal
import threading
from dataclasses import dataclass

from fdsm_rig.system import PATIENCE, Process, Word, kill, require

from .cluster import Cluster
from .history import Code, History, read_histories

CUT_OFF = 3
DRIFT_REST_US = 5000
EXPECTED_ENDS = (0, CUT_OFF, -signal.SIGKILL, -signal.SIGTERM)


@dataclass(eq=False)
class Client:
    number: int
    node: int
    process: Process


class Recorders:
    """Starts recorders, and knows all that were started."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.pages = cluster.setup.pages
        self.log = cluster.folder / "clients.log"
        self.clients: list[Client] = []
        self._numbers = itertools.count(1)
        self._folder = cluster.folder / "histories"
        self._folder.mkdir()

    def start(self, mode: str, node: int, *options: Word, pipes: tuple[int, ...] = ()) -> Client:
        number = next(self._numbers)
        command: list[Word] = [
            *(
                self.cluster.setup.program("fdsm-recorder"),
                mode,
                "--socket",
                self.cluster.path(node, "socket"),
            ),
            *("--history", self._folder / f"{number}-node-{node}", "--client", number, "--pages", self.pages),
            *("--seed", self.cluster.setup.seed * 100_000 + number),
            *options,
        ]
        client = Client(number, node, Process.start(command, self.log, pipes=pipes))
        self.clients.append(client)
        return client

    def on(self, node: int) -> list[Process]:
        return [c.process for c in self.clients if c.node == node and not c.process.has_ended()]

    def complete(self, mode: str, nodes: list[int]) -> None:
        for client in [self.start(mode, node) for node in nodes]:
            what = f"the {mode} by client {client.number} on node {client.node}"
            require(client.process.wait(what) == 0, f"{what} failed; see {self.log}")

    def crashes(self) -> list[str]:
        return [
            f"client {client.number} ended with status {client.process.status()}; see {self.log}"
            for client in self.clients
            if client.process.status() not in (None, *EXPECTED_ENDS)
        ]

    def histories(self) -> list[History]:
        return read_histories(sorted(self._folder.iterdir()))

    def close(self) -> None:
        kill([client.process for client in self.clients])

    def forget(self) -> None:
        self.close()
        self.clients = []
        for file in self._folder.iterdir():
            file.unlink()


class Crowd:
    """Keeps two or three recorders of different habits on every running node, and perhaps a drifter."""

    def __init__(
        self, recorders: Recorders, rest_us: int, timeouts: bool = True, threads: int = 3, drift: bool = False
    ) -> None:
        self._drift = drift
        self._recorders = recorders
        self._rest_us = rest_us
        self._timeouts = timeouts
        self._threads = threads
        self._seats: dict[tuple[int, int], Client] = {}
        self._ending = threading.Event()
        self._usher = threading.Thread(target=self._fill_seats, daemon=True)

    def _habits(self, node: int) -> list[list[Word]]:
        draw = random.Random(self._recorders.cluster.setup.seed * 1000 + node)
        habits: list[list[Word]] = [["--mapped"], []]
        if node % 2:
            timeout = draw.choice([5, 50, 500]) if self._timeouts else 0
            habits.append(["--timeout-ms", timeout, *(["--mapped"] if node % 4 == 1 else [])])
        for habit in habits:
            habit += ["--threads", draw.randint(1, self._threads)]
            habit += ["--rest-us", self._rest_us * draw.choice([0, 1, 4])]
        return habits

    def _fill_seats(self) -> None:
        while True:
            for node in list(self._recorders.cluster.running):
                seats = [("load", habit) for habit in self._habits(node)]
                if self._drift:
                    seats.append(("drift", ["--mapped", "--rest-us", DRIFT_REST_US]))
                for seat, (mode, habit) in enumerate(seats):
                    client = self._seats.get((node, seat))
                    if client is None or client.process.has_ended():
                        self._seats[node, seat] = self._recorders.start(mode, node, *habit)
            if self._ending.wait(0.25):
                return

    def __enter__(self) -> "Crowd":
        self._usher.start()
        return self

    def __exit__(self, failure: type | None, *_: object) -> None:
        """Every operation in progress must finish."""
        self._ending.set()
        self._usher.join()
        if failure is None:
            for client in self._seats.values():
                client.process.send(signal.SIGTERM)
            for client in self._seats.values():
                client.process.wait(f"client {client.number} on node {client.node}")


@dataclass(frozen=True)
class Reply:
    code: Code | None  # None: the process has ended.
    value: int = 0


class Puppet:
    """Takes the commands of recorder/workload.h."""

    def __init__(self, recorders: Recorders, node: int, mapped: bool = False) -> None:
        (its_input, commands), (replies, its_output) = os.pipe(), os.pipe()
        options = ["--mapped"] if mapped else []
        self.process = recorders.start("obey", node, *options, pipes=(its_input, its_output)).process
        os.close(its_input)
        os.close(its_output)
        self._commands, self._replies = open(commands, "wb", buffering=0), open(replies, "rb", buffering=0)
        self._asked = "nothing"

    def tell(self, verb: str, argument: Word = 0) -> None:
        self._asked = f"{verb} {argument}"
        try:
            self._commands.write(f"{self._asked}\n".encode())
        except BrokenPipeError:
            pass  # The reply says so.

    def has_replied(self, within: float = 0) -> bool:
        waiting = select.poll()
        waiting.register(self._replies, select.POLLIN)
        return bool(waiting.poll(within * 1000))

    def reply(self) -> Reply:
        require(self.has_replied(PATIENCE), f"`{self._asked}` had no answer within {PATIENCE:.0f} s")
        words = self._replies.readline().split()
        return Reply(Code(int(words[0])), int(words[1])) if words else Reply(None)

    def ask(self, verb: str, argument: Word = 0) -> Reply:
        self.tell(verb, argument)
        return self.reply()

    def do(self, verb: str, argument: Word = 0) -> int:
        """It must succeed. Returns what it read, or else what it wrote."""
        reply = self.ask(verb, argument)
        require(reply.code == Code.OK, f"`{self._asked}` gave {reply}")
        return reply.value

    def expect(self, verb: str, offset: int, value: int) -> None:
        seen = self.do(verb, offset)
        require(seen == value, f"`{self._asked}` gave {seen:x}, not the acknowledged {value:x}")
