"""Which cores a rank gets."""

import os
import re
import shlex
import sys

from jobs import ATTACH, HostsTest
from user import FDSM, Background

REPORT = "import os; print('cores', os.environ['FDSM_LOCAL_RANK'], *os.sched_getaffinity(0), ';', end='')"
RANK = "sh", "-c", ATTACH + shlex.join([sys.executable, "-c", REPORT])


class Cores(HostsTest):
    def setUp(self) -> None:
        super().setUp()
        self.cores = sorted(os.sched_getaffinity(0))
        if len(self.cores) < 2:
            self.skipTest("it needs two processors")

    def shares(self, job: Background) -> list[set[int]]:
        """By local rank."""
        status, output = job.finish()
        self.assertEqual(status, 0, output)
        found = {int(rank): set(map(int, cores.split()))
                 for rank, cores in re.findall(r"cores (\d+) ([\d ]+);", output)}
        return [found[rank] for rank in range(len(found))]

    def assert_divided(self, job: Background) -> None:
        first, second = self.shares(job)
        self.assertEqual((first & second, sorted(first | second)), (set(), self.cores))

    def test_the_ranks_of_one_machine_divide_its_cores(self) -> None:
        with Background(*self.command(2), *RANK) as job:
            self.assert_divided(job)

    def test_the_ranks_of_each_host_divide_its_cores(self) -> None:
        self.list_hosts(3, slots=2)
        jobs = [self.enterContext(Background(FDSM, "run", "-n", 6, *self.where(host), "--", *RANK))
                for host in range(3)]
        for job in jobs:
            self.assert_divided(job)

    def test_without_binding_each_has_all(self) -> None:
        with Background(*self.command(2, "--no-bind"), *RANK) as job:
            self.assertEqual(self.shares(job), [set(self.cores)] * 2)

    def test_ranks_take_the_masks_of_slurms_tasks(self) -> None:
        masks = ",".join(hex(1 << core) for core in self.cores[:2])
        slurm = "env", "SLURM_CPU_BIND_TYPE=mask_cpu:", f"SLURM_CPU_BIND_LIST={masks}"
        with Background(*slurm, *self.command(2), *RANK) as job:
            self.assertEqual(self.shares(job), [{core} for core in self.cores[:2]])
