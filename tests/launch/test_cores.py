"""Which cores a rank gets."""

import os
import re
import shlex
import sys

from jobs import ATTACH, HostsTest
from known_issue import known_issue
from user import FDSM, Background, attempt

REPORT = "import os; print('cores', os.environ['FDSM_LOCAL_RANK'], *os.sched_getaffinity(0), ';', end='')"
RANK = "sh", "-c", ATTACH + shlex.join([sys.executable, "-c", REPORT])
# Each attempt takes one step, and fails unless that is its third.
STEP = """
import fdsm, os, sys
block = fdsm.attach()
step = block.restore() + 1
threads = os.environ.get("OMP_NUM_THREADS", "-")
os.write(1, f"got {len(os.sched_getaffinity(0))} {threads};".encode())
block.checkpoint(step)
sys.exit(0 if step == 3 else 3)
"""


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

    def on(self, cores: int) -> tuple[str, ...]:
        return "env", "-u", "OMP_NUM_THREADS", "taskset", "-c", ",".join(map(str, self.cores[:cores]))

    def counts(self, cores: int, *options: str, before: tuple[str, ...] = ()) -> list[str]:
        """Of one rank's cores, and of the threads that it is told to start."""
        job = *self.command(1, *options), sys.executable, "-c", STEP
        self.output = attempt(*before, *self.on(cores), *job)[1]
        return re.findall(r"got (\d \S);", self.output)

    def test_a_larger_host_gives_no_more_until_the_user_resumes(self) -> None:
        self.assertEqual(self.counts(1), ["1 -"])
        self.assertEqual(self.counts(2, "--continue"), ["1 -"])
        self.assertIn("rank 0 keeps the 1 core that it began with", self.output)
        self.assertEqual(self.counts(2, "--resume"), ["2 -"])

    def test_on_a_smaller_one_openmp_is_told_the_count(self) -> None:
        self.assertEqual(self.counts(2), ["2 -"])
        counts = self.counts(1, "--continue")
        self.assertEqual([count.split()[1] for count in counts], ["2"])
        with known_issue("smaller-host-changes-threads"):
            self.assertEqual(counts, ["2 2"], "a program that counts its cores itself")

    def test_a_rank_keeps_the_size_of_slurms_mask_when_it_has_none(self) -> None:
        slurm = "env", "SLURM_CPU_BIND_TYPE=mask_cpu:", f"SLURM_CPU_BIND_LIST={hex(1 << self.cores[0])}"
        self.assertEqual(self.counts(2, before=slurm), ["1 -"])
        self.assertEqual(self.counts(2, "--continue"), ["1 -"])

    def test_a_job_that_has_saved_nothing_takes_what_there_is(self) -> None:
        program = sys.executable, "-c", "import os; print('got', len(os.sched_getaffinity(0))); exit(3)"
        for cores in 1, 2:
            output = attempt(*self.on(cores), *self.command(1, "--continue"), *program)[1]
            self.assertIn(f"got {cores}", output)
