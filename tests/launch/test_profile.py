"""The last line of a run says where the ranks' time went."""

import re
import sys
import unittest

from jobs import HostsTest
from user import BUILD, FDSM, Background, cluster, run

# Rank 0 dawdles while the others wait. Each rank says how long it was in what, by its own clock.
DAWDLER = """
import fdsm, time
block = fdsm.attach()
def timed(name, call, *arguments):
    start = time.monotonic()
    call(*arguments)
    print(f"spent {name} {time.monotonic() - start:f}\\n", end="", flush=True)
def dawdle(seconds):
    timed("computing", time.sleep, seconds if block.rank == 0 else 0)
dawdle(2)
timed("waiting", block.barrier)
dawdle(1)
timed("checkpoints", block.checkpoint, 1)
"""


def split_of(output: str) -> dict[str, int]:
    return {name: int(share) for share, name in re.findall(r"(\d+)% (\w+)", output.splitlines()[-1])}


class Profile(HostsTest):
    def check(self, summary: str, output: str) -> None:
        spent = [(name, float(seconds)) for name, seconds in re.findall(r"spent (\w+) ([\d.]+)", output)]
        total = sum(seconds for _, seconds in spent)
        split = split_of(summary)
        for kind in "computing", "waiting", "checkpoints":
            share = 100 * sum(seconds for name, seconds in spent if name == kind) / total
            self.assertAlmostEqual(split[kind], share, delta=10, msg=output)
        self.assertEqual(split["faults"], 0, output)

    def test_the_split_is_what_the_ranks_saw_and_leaves_out_earlier_jobs(self) -> None:
        self.enterContext(cluster(self.dir, 5))
        output = run(*self.command(4), BUILD / "bin" / "example-false-sharing", 2)
        self.assertGreater(split_of(output)["faults"], 0)
        output = run(*self.command(8, "--fresh"), sys.executable, "-c", DAWDLER)
        self.check(output, output)

    def test_one_host_sums_up_for_all(self) -> None:
        self.list_hosts(5)
        commands = [[FDSM, "run", "-n", 5, *self.where(host), "--"] for host in range(5)]
        jobs = [self.enterContext(Background(*words, sys.executable, "-c", DAWDLER)) for words in commands]
        outputs = [job.finish()[1] for job in jobs]
        self.assertIn("time on all hosts: ", outputs[0])
        self.check(outputs[0], "".join(outputs))
        self.assertIn("time on this host: ", outputs[1])
        self.check(outputs[1], outputs[1])

    def test_a_falsely_shared_page_is_named_with_its_ranks(self) -> None:
        last = run(*self.command(4), BUILD / "bin" / "example-false-sharing", 3).splitlines()[-1]
        self.assertIn("crowded[0] to [3], shared by ranks 1, 3. Several ranks store", last)


if __name__ == "__main__":
    unittest.main()
