"""Gives nodes their loopback addresses, and cuts links between them."""

import random
import shutil
from collections import Counter

from .system import run

Link = tuple[int, int]


def links(senders: list[int], receivers: list[int], both_ways: bool = True) -> list[Link]:
    forward = [(sender, receiver) for sender in senders for receiver in receivers]
    return forward + ([(receiver, sender) for sender, receiver in forward] if both_ways else [])


class Network:
    def __init__(self, isolated: bool, one_address: bool) -> None:
        """Rules are only ever made in a network namespace of our own."""
        self.can_cut = isolated and not one_address and shutil.which("nft") is not None
        self._one_address = one_address
        self._prefix = "127.{}.{}.".format(*(random.SystemRandom().randint(1, 254) for _ in range(2)))
        self._cuts: Counter[Link] = Counter()

    def address(self, node: int) -> str:
        return f"{self._prefix}{1 if self._one_address else node + 1}"

    def cut(self, some: list[Link]) -> None:
        self._cuts += Counter(some)
        self._apply()

    def mend(self, some: list[Link]) -> None:
        self._cuts -= Counter(some)
        self._apply()

    def _apply(self) -> None:
        assert self.can_cut
        # Dropped on arrival, a packet is lost in silence. On its way out, the sender would get an error.
        rules = "".join(
            f"ip saddr {self.address(a)} ip daddr {self.address(b)} drop\n" for a, b in self._cuts
        )
        chain = f"chain cuts {{\ntype filter hook input priority 0\n{rules}}}"
        run("nft", "-f", "-", text=f"table ip fdsm\ndelete table ip fdsm\ntable ip fdsm {{\n{chain}\n}}\n")
