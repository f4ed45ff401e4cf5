"""No image or checkpoint carries a step that its bytes do not have. The job's one number counts its steps."""

import os
import sys
import unittest
from pathlib import Path

import fdsm
import numpy as np
from user import BUILD, FDSM, Argument, Background, UserTest, attempt, cluster, run, socket_of

PROGRAM = """
import fdsm, sys
with fdsm.attach() as block:
    done = block.array("done", (1,), "int64")
    step = block.restore()
    print("started", flush=True)
    while step < int(sys.argv[1]):
        done += 1
        step += 1
        if step % 10 == 0:
            block.checkpoint(step)
    block.sync()
    print(f"done {done[0]}.")
sys.exit(int(sys.argv[2]))
"""


class Steps(UserTest):
    def setUp(self) -> None:
        super().setUp()
        self.old = self.enterContext(cluster(self.folder / "old", nodes=5, size="4M"))
        self.image, self.wind = self.folder / "image", self.folder / "wind.npy"
        np.save(self.wind, np.ones(3))

    def job(self, on: Path, last: int, status: int = 0) -> list[Argument]:
        program: list[Argument] = [sys.executable, "-c", PROGRAM, last, status]
        return [FDSM, "run", "-n", 1, "--resume", "--dir", on, "--", *program]

    def refused(self, cause: str, *words: Argument) -> None:
        status, output = attempt(FDSM, *words)
        self.assertEqual((status, cause in output), (1, True), output)

    def new(self) -> Path:
        return self.enterContext(cluster(self.folder / "new", nodes=5, size="4M"))

    def assert_goes_on_rightly(self, on: Path) -> None:
        self.assertIn("done 50.", run(*self.job(on, 50)))

    def test_a_job_that_finished_at_a_checkpoint_moves_unasked_even_after_a_restart(self) -> None:
        run(*self.job(self.old, 20))
        run(FDSM, "cluster", "down", "--dir", self.old)
        run(FDSM, "cluster", "up", "--dir", self.old)
        self.assertIn("at step 20", run(FDSM, "dump", "--dir", self.old, self.image))
        new = self.new()
        run(FDSM, "load", "--dir", new, self.image)
        run(FDSM, "load", "--dir", new, "--array", "wind", self.wind)
        self.assert_goes_on_rightly(new)

    def test_a_job_that_finished_between_checkpoints_moves_only_with_its_step(self) -> None:
        run(*self.job(self.old, 25))
        new = self.new()
        for _ in "while the owner has the page", "from the keepers' disks":
            self.assertIn("has no step", run(FDSM, "dump", "--dir", self.old, self.image))
            self.refused("--step", "load", "--dir", new, self.image)
            run(FDSM, "cluster", "down", "--dir", self.old)
            run(FDSM, "cluster", "up", "--dir", self.old)
        run(FDSM, "load", "--dir", new, "--step", 25, self.image)
        self.assert_goes_on_rightly(new)

    def test_a_restored_block_has_its_checkpoints_step(self) -> None:
        run(*self.job(self.old, 25))
        self.assertIn("at step 20", run(FDSM, "dump", "--dir", self.old, "--restore", self.image))
        new = self.new()
        run(FDSM, "load", "--dir", new, self.image)
        self.assert_goes_on_rightly(new)

    def test_a_block_taken_as_it_is_has_no_step(self) -> None:
        new = self.new()
        self.assertEqual(attempt(*self.job(self.old, 25, status=3))[0], 3)
        run(FDSM, "dump", "--dir", self.old, "--as-is", self.image)
        self.refused("--step", "load", "--dir", new, self.image)
        self.refused("--step", "load", "--dir", self.old, "--as-is", "--array", "wind", self.wind)
        with Background(*self.job(self.old, 10**12)) as job:
            job.await_line("started")
            run(FDSM, "dump", "--dir", self.old, "--as-is", self.image)
        self.refused("--step", "load", "--dir", new, self.image)

    def test_an_unsaved_store_from_outside_a_job_takes_the_step_away(self) -> None:
        run(*self.job(self.old, 20))
        with fdsm.attach(socket_of(self.old, 3)) as block:
            block.array("done", (1,), "int64")[0] += 5
            self.refused("--step", "load", "--dir", self.old, "--array", "wind", self.wind)
            self.assertIn("has no step", run(FDSM, "dump", "--dir", self.old, self.image))

    def test_loading_one_array_does_not_give_later_steps_the_checkpoints_number(self) -> None:
        run(*self.job(self.old, 25))
        load: list[Argument] = ["load", "--dir", self.old, "--array", "wind", self.wind]
        self.refused("written since its checkpoint at step 20", *load)
        self.assertIn("at step 20", run(FDSM, *load, "--restore"))
        self.assertIn("done 35.", run(*self.job(self.old, 35)))
        self.assertIn("at step 35", run(FDSM, *load, "--step", 35))
        self.refused("--step", "load", "--dir", self.old, "--format", "raw", self.wind)
        self.assert_goes_on_rightly(self.old)

    def test_what_a_cut_short_load_left_in_its_array_does_not_stop_the_next(self) -> None:
        run(*self.job(self.old, 20))
        with fdsm.attach(socket_of(self.old)) as block:
            block.array("wind", (3,), "float64")[0] = 1
        self.assertIn("at step 20", run(FDSM, "load", "--dir", self.old, "--array", "wind", self.wind))

    def test_a_first_load_that_is_killed_is_not_taken_for_step_zero(self) -> None:
        new = self.enterContext(cluster(self.folder / "new", nodes=5, size="128M"))
        self.image.write_bytes(b"\1" * (128 << 20))
        with fdsm.attach(socket_of(new, 3)) as block:
            env = {**os.environ, "LD_PRELOAD": str(BUILD / "lib" / "libtest-stop-at.so"), "STOP_AT_READ": "1"}
            words: list[Argument] = ["load", "--dir", new, "--format", "raw", "--step", 7, self.image]
            with Background(FDSM, *words, env=env) as load:
                os.waitid(os.P_PID, load.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
                self.assertIsNone(load.process.poll())
                load.process.kill()
            self.assertEqual((block.restore(), block.read(0, 1)), (0, b"\0"))

    def test_an_image_of_format_1_loads_only_with_a_step_that_is_given(self) -> None:
        image = Path(__file__).parent / "golden" / "format-1.fdsm"
        self.refused("noted step 20 even if the job had gone past it", "load", "--dir", self.old, image)
        run(FDSM, "load", "--dir", self.old, "--step", 20, image)
        self.assertIn("done 20.", run(*self.job(self.old, 0)))
        self.assert_goes_on_rightly(self.old)


if __name__ == "__main__":
    unittest.main()
