"""How a cluster's nodes are spread over machines. A machine is a loopback address."""

import random
from dataclasses import dataclass


@dataclass(frozen=True)
class Layout:
    machines: int
    slots: int
    ranks: int = 5  # Of a job.
    thinning: int = 1  # The mixed load on each node is this many times lighter.
    memory: str | None = None  # Each node's limit.
    lends: bool = True  # Whether a job does.
    singly: bool = False  # Whether a machine's nodes fail one at a time.

    @property
    def nodes(self) -> list[int]:
        return list(range(self.machines * self.slots))

    @property
    def unit(self) -> int:
        """How many nodes fail as one host: a machine's, unless the cluster has only that one."""
        return self.slots if self.machines > 1 and not self.singly else 1

    def pick(self, chance: random.Random, hosts: int) -> list[int]:
        """The nodes of that many hosts, host by host."""
        return [first + slot for first in chance.sample(self.nodes[::self.unit], hosts)
                for slot in range(self.unit)]
