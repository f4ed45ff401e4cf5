"""A series of different jobs on the same hosts, with a fault at some moment of each.

Whatever the moment, status 0 means the right answer and a finished job, any other status has a cause, and
--continue then ends the job. A seed fixes the faults but not what they interrupt, so ctest has it only with
`-C Faults`. SERIES_SEEDS=1-50 tries more seeds.
"""

import contextlib
import os
import random
import signal
import sys
import time
import unittest
from pathlib import Path

from jobs import HostsTest, environment_of
from user import FDSM, Background, attempt

FIRST, LAST = map(int, os.environ.get("SERIES_SEEDS", "1-1").split("-"))
HOSTS, RANKS, STEPS = 5, 3, 12

# What it adds comes from its input and its working folder, so another job's would show.
MODEL = f"""
import fdsm, sys, time
block = fdsm.attach()
cells = block.array("cells", (block.ranks, 1024))
given = int(sys.stdin.read() or -1) if block.rank == 0 else 0
amount = block.allreduce(given + int(open("input").read()))
for step in range(block.restore(), {STEPS}):
    cells[block.rank] += amount
    time.sleep(0.02)
    block.checkpoint(step + 1)
open(f"result-{{block.rank}}", "w").write(str(int(cells[(block.rank + 1) % block.ranks].sum())))
"""


class Series(HostsTest):
    def dir_of(self, host: int) -> Path:
        return self.place / f"host-{host}" / self.name

    def start(self, work, amount, verb, *options):
        (work / "stdin").write_text(str(amount))
        tasks = []
        for index in range(HOSTS if verb == "run" else RANKS):
            place = ["--dir", self.dir_of(index)] if verb == "join" else ["-n", RANKS, *self.where(index)]
            patience = ["--give-up-after", "12s"] + ["--wait-for-hosts", "3s"] * (verb == "run")
            command = FDSM, verb, *place, *patience, *options, "--", sys.executable, "-c", MODEL
            environment = os.environ | {"SLURM_PROCID": str(index), "SLURM_STEP_NUM_TASKS": str(RANKS)}
            task = Background("sh", "-c", 'exec "$@" <stdin', "sh", *command, env=environment, cwd=work)
            tasks.append(self.enterContext(task))
        return tasks

    def choose_victim(self, chance, tasks):
        kind = chance.choice(["launcher", "node", "rank"])
        found = []
        for pid in self.survivors():
            with contextlib.suppress(OSError):
                is_node = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")[1:2] == [b"node"]
                if is_node if kind == "node" else kind == "rank" and "FDSM_RANK" in environment_of(pid):
                    found.append(pid)
        return os.pidfd_open(chance.choice(found or [task.process.pid for task in tasks]))

    def strike(self, chance, tasks):
        time.sleep(chance.choice([0.02, 0.3, 1, 2]) * chance.random())
        how = chance.choice([signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
        with contextlib.suppress(ProcessLookupError), open(self.choose_victim(chance, tasks)) as victim:
            signal.pidfd_send_signal(victim.fileno(), how)
            if how == signal.SIGSTOP:
                time.sleep(3 * chance.random())
                signal.pidfd_send_signal(victim.fileno(), signal.SIGCONT)

    def judge(self, work, amount, tasks):
        """Returns whether the job is known to have finished."""
        ends = [task.finish() for task in tasks]
        story = "".join(f"--- status {status}\n{output}" for status, output in ends)
        self.story += story
        for status, output in ends:
            self.assertTrue(status <= 0 or status > 128 or "fdsm: " in output, self.story)
        finished = any(status == 0 for status, _ in ends) or "job has finished" in story
        if finished:
            results = [(work / f"result-{rank}").read_text() for rank in range(RANKS)]
            self.assertEqual(results, [str(STEPS * 1024 * (RANKS + 1) * amount)] * RANKS, self.story)
        return finished

    def series(self, verb):
        for seed in range(FIRST, LAST + 1):
            chance = random.Random(f"{verb} {seed}")
            self.list_hosts(HOSTS)
            self.place = self.folder / f"seed-{seed}"
            for amount in 1, 100, 10_000:
                self.story, self.name = f"seed {seed}, job {amount}\n", f"job-{amount}"
                work = self.place / f"work-{amount}"
                work.mkdir(parents=True)
                (work / "input").write_text(str(amount))
                self.run_one(chance, work, amount, verb)

    def run_one(self, chance, work, amount, verb):
        if verb == "join":
            self.bring_up(HOSTS)
        tasks = self.start(work, amount, verb)
        self.strike(chance, tasks)
        finished = self.judge(work, amount, tasks)
        if verb == "join":
            self.bring_up(HOSTS)
        again = self.start(work, amount, verb, "--continue")
        self.assertTrue(self.judge(work, amount, again), self.story)
        if finished:
            self.assertNotIn(0, [task.finish()[0] for task in again], self.story)
        for host in range(HOSTS):
            attempt(FDSM, "cluster", "down", "--dir", self.dir_of(host))

    def test_under_run(self) -> None:
        self.series("run")

    def test_under_join(self) -> None:
        self.series("join")


if __name__ == "__main__":
    unittest.main()
