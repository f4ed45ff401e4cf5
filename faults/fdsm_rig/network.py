"""Gives nodes their loopback addresses, and cuts links between them."""

import random
import shutil
from collections import Counter
from collections.abc import Iterable

from .system import run

Link = tuple[int, int]


def links(senders: list[int], receivers: list[int], both_ways: bool = True) -> list[Link]:
    forward = [(sender, receiver) for sender in senders for receiver in receivers]
    return forward + ([(receiver, sender) for sender, receiver in forward] if both_ways else [])


class Network:
    def __init__(self, isolated: bool, slots: int | None = 1) -> None:
        """`slots` nodes share each address, or with None all do. Only an isolated network gets rules."""
        self.can_cut = isolated and slots is not None and shutil.which("nft") is not None
        self._slots = slots
        self._prefix = "127.{}.{}.".format(*(random.SystemRandom().randint(1, 254) for _ in range(2)))
        self._cuts: Counter[Link] = Counter()

    def address(self, node: int) -> str:
        return f"{self._prefix}{node // self._slots + 1 if self._slots else 1}"

    def cut(self, some: Iterable[Link]) -> None:
        """Loses all packets from the first to the second node's machine of each link, if those differ."""
        self._cuts += Counter(some)
        self._apply()

    def mend(self, some: Iterable[Link]) -> None:
        self._cuts -= Counter(some)
        self._apply()

    def cut_only(self, some: Iterable[Link]) -> None:
        """Mends all others at the same stroke."""
        self._cuts = Counter(some)
        self._apply()

    def narrow(self, some: Iterable[Link], largest: int) -> None:
        """Those links, and no others, lose their packets of more bytes, as with a wrong MTU."""
        self._drop("narrow", some, f"meta length > {largest} ")

    def _apply(self) -> None:
        self._drop("fdsm", self._cuts)

    def _drop(self, name: str, some: Iterable[Link], condition: str = "") -> None:
        assert self.can_cut
        pairs = {(self.address(a), self.address(b)) for a, b in some}
        lost = ", ".join(f"{a} . {b}" for a, b in pairs if a != b)
        # Dropped on arrival, a packet is lost in silence. On its way out, the sender would get an error.
        rule = f"ip saddr . ip daddr {{ {lost} }} {condition}drop\n" if lost else ""
        chain = f"chain cuts {{\ntype filter hook input priority 0\n{rule}}}"
        table = f"table ip {name}"
        run("nft", "-f", "-", text=f"{table}\ndelete {table}\n{table} {{\n{chain}\n}}\n")
