"""Dumps and loads around a job whose elements equal the step at checkpoints, and at no other time."""

import os
import re
import signal
import sys
import time
import unittest

import numpy as np
from user import FDSM, Argument, Background, UserTest, attempt, cluster, run

PROGRAM = """
import fdsm, sys
with fdsm.attach() as block:
    field = block.array("field", (60, 512), "int64")
    mine = field[block.rank :: block.ranks]
    far = block.map().view("int64")[-512 * (block.rank + 1) :][:1]  # What a dump reads last.
    step = block.restore()
    print(f"starting at {step} with {mine.min()} {mine.max()}", flush=True)
    while step < int(sys.argv[1]):
        mine -= 1000
        block.barrier()
        if step == int(sys.argv[2]):
            block.sync()
            block.barrier()
            sys.exit(3)
        mine += 1001
        step += 1
        far[0] = step
        block.checkpoint(step)
        if block.rank == 0 and step % 20 == 0:
            print("passed", step, flush=True)
"""


class Jobs(UserTest):
    def job(self, name: str, ranks: int, last: int, fail_at: int = -1) -> list[Argument]:
        where: list[Argument] = ["--dir", self.folder / name]
        return [FDSM, "run", "-n", ranks, *where, "--", sys.executable, "-c", PROGRAM, last, fail_at]

    def data(self, verb: str, *options: str) -> list[Argument]:
        return [
            FDSM,
            verb,
            "--dir",
            self.folder / "first",
            "--array",
            "field",
            *options,
            self.folder / "field.npy",
        ]

    def dumped_values(self) -> list[int]:
        return list(np.unique(np.load(self.folder / "field.npy")))

    def test_a_dump_during_a_run_is_exactly_a_checkpoint_and_the_run_goes_on(self) -> None:
        with Background(*self.job("first", 3, 10**9)) as job:
            job.await_line("starting at")
            steps = []
            for _ in range(5):
                steps += [int(step) for step in re.findall(r"at step (\d+)", run(*self.data("dump")))]
                self.assertEqual(self.dumped_values(), steps[-1:])
            self.assertGreater(steps[-1], steps[0])
            self.assertIn("a job is running", attempt(*self.data("load"))[1])

    def test_a_dump_is_still_its_checkpoint_if_a_rank_dies_under_it(self) -> None:
        image, draft = self.folder / "image", self.folder / "image.partial"
        # Only pages that hold something take time to dump.
        ballast = self.folder / "ballast"
        ballast.write_bytes(bytes(1 << 20) + b"\1" * (127 << 20))
        first = self.enterContext(cluster(self.folder / "first", nodes=5, size="256M"))
        run(FDSM, "load", "--dir", first, "--format", "raw", ballast)
        with Background(*self.job("first", 3, 10**9)) as job:
            job.await_line("passed")
            with Background(FDSM, "dump", "--dir", first, image) as dump:
                while dump.process.poll() is None and not (draft.exists() and draft.stat().st_size):
                    time.sleep(0.001)
                dump.process.send_signal(signal.SIGSTOP)
                self.assertLess(draft.stat().st_size, 200 << 20, "the dump was over too soon")
                os.kill(int((first / "rank-1.pid").read_text()), signal.SIGKILL)
                job.await_line("all ranks start again")
                job.await_line("starting at")
                job.await_line("passed")
                job.await_line("passed")
                dump.process.send_signal(signal.SIGCONT)
                status, output = dump.finish()
        self.assertEqual(status, 0, output)
        words = np.fromfile(image, np.int64, 32 << 20)
        self.assertTrue((words[1 << 17:16 << 20] == 0x0101010101010101).all())
        values = np.unique([*words[:60 * 512], *words[-3 * 512::512]])
        self.assertEqual([str(value) for value in values], re.findall(r"at step (\d+)", output))

    def test_a_dump_says_that_it_waits_behind_a_paused_one(self) -> None:
        draft, ballast = self.folder / "image.partial", self.folder / "ballast"
        ballast.write_bytes(bytes(1 << 20) + b"\1" * (127 << 20))
        first = self.enterContext(cluster(self.folder / "first", nodes=5, size="256M"))
        run(FDSM, "load", "--dir", first, "--format", "raw", ballast)
        with Background(*self.job("first", 3, 10**9)) as job:
            job.await_line("passed")
            with Background(FDSM, "dump", "--dir", first, self.folder / "image") as paused:
                while paused.process.poll() is None and not (draft.exists() and draft.stat().st_size):
                    time.sleep(0.001)
                paused.process.send_signal(signal.SIGSTOP)
                with Background(*self.data("dump")) as second:
                    try:
                        second.await_line("waiting for another dump")
                    finally:
                        paused.process.send_signal(signal.SIGCONT)
                    status, output = second.finish()
                self.assertEqual((paused.finish()[0], status), (0, 0), output)
        self.assertEqual(self.dumped_values(), [int(step) for step in re.findall(r"at step (\d+)", output)])

    def test_a_run_moves_to_a_cluster_of_another_size(self) -> None:
        with cluster(self.folder / "first", nodes=5, size="4M") as first:
            run(*self.job("first", 2, 7))
            run(FDSM, "dump", "--dir", first, self.folder / "image")
        with cluster(self.folder / "second", nodes=7, size="12M") as second:
            run(FDSM, "load", "--dir", second, self.folder / "image")
            self.assertRegex(run(FDSM, "arrays", "--dir", second), r"field +int64\[60, 512\]")
        self.assertEqual(run(*self.job("second", 4, 9)).count("starting at 7 with 7 7"), 4)

    def test_a_failed_jobs_half_done_step_is_never_taken_unasked(self) -> None:
        self.assertEqual(attempt(*self.job("first", 2, 9, fail_at=4))[0], 3)
        with cluster(self.folder / "first"):
            run(*self.data("dump", "--as-is"))
            self.assertEqual(self.dumped_values(), [-996])
            for verb in ("dump", "load"):
                status, output = attempt(*self.data(verb))
                self.assertEqual((status, "half-done step" in output), (1, True), output)
            run(*self.data("dump", "--restore"))
            self.assertEqual(self.dumped_values(), [4])


if __name__ == "__main__":
    unittest.main()
