"""One scenario's cluster, clients, faults and findings."""

import time
from collections.abc import Callable

from fdsm_rig.system import Process, require

from .clients import Puppet, Recorders
from .cluster import Cluster
from .faults import Faults
from .history import History
from .verdict import Verdict, judge


class Trial:
    def __init__(self, cluster: Cluster, programs: Callable[[int], list[Process]] | None = None) -> None:
        self.cluster = cluster
        self.setup = cluster.setup
        self.recorders = Recorders(cluster)
        self.faults = Faults(cluster, programs or self.recorders.on)
        self.verdict = Verdict()

    def begin(self) -> None:
        self.cluster.found()
        self.back_up()

    def back_up(self) -> None:
        for node in self.cluster.members:
            self.faults.back_up(node)

    def puppet(self, node: int, mapped: bool = False) -> Puppet:
        return Puppet(self.recorders, node, mapped)

    def wait_leases(self, leases: float) -> None:
        time.sleep(leases * self.setup.lease)

    def read_back(self) -> None:
        """Once all is mended, the cluster must become whole, and every node must serve everything."""
        self.cluster.await_healthy()
        self.recorders.complete("sweep", self.cluster.members)

    def judge(self) -> list[History]:
        """Ends the recorders and checks their histories."""
        self.cluster.check_alive()
        self.verdict.violations += self.recorders.crashes()
        self.recorders.close()
        histories = self.recorders.histories()
        require(histories, "nothing was recorded")
        self.verdict.merge(judge(histories))
        return histories

    def close(self) -> None:
        self.recorders.close()
        self.cluster.close()
        for disk in self.cluster.disks:
            disk.unmount()
