"""Each example gives the right answer though a rank or a node is killed part way."""

import os
import re
import signal
import sys
import unittest
from typing import Any

import numpy as np
from numpy.typing import NDArray
from user import BUILD, FDSM, SOURCE, Argument, Background, UserTest, cluster, run

RANKS, STEPS = 3, 1000


class Example(UserTest):
    def survive(self, victim: str, array: str, *program: Argument) -> NDArray[Any]:
        """Runs the program, kills the process with that pid file, and returns the final array."""
        options = "-n", RANKS, "--dir", self.folder, "--max-lost", "1ms"
        with Background(FDSM, "run", *options, "--", *program, STEPS) as job:
            for _ in range(3):  # The second checkpoint waits until the first is saved.
                job.await_line("saving step")
            os.kill(int((self.folder / victim).read_text()), signal.SIGKILL)
            status, output = job.finish()
        self.assertEqual(status, 0, output)
        starts = [int(step) for step in re.findall(r"starting at step (\d+)", output)]
        saved = int(re.findall(r"saving step (\d+)", output)[0])
        self.assertTrue(starts[0] == 0 and 0 < saved <= starts[-1] < STEPS, output)
        with cluster(self.folder):
            run(FDSM, "dump", "--dir", self.folder, "--array", array, self.folder / "result.npy")
        result: NDArray[Any] = np.load(self.folder / "result.npy")
        return result


class CxxAndPython(Example):
    def test_histogram_counts_every_throw_once_though_a_rank_is_killed(self) -> None:
        counts = self.survive("rank-1.pid", "counts", BUILD / "bin/example-histogram")
        self.assertEqual(counts.sum(), RANKS * STEPS * 10_000)

    def test_life_matches_a_serial_run_though_a_node_is_killed(self) -> None:
        cells = self.survive("node-1/pid", "cells", sys.executable, SOURCE / "examples/life.py")
        serial = np.random.default_rng(1).integers(2, size=cells.shape).astype(np.uint8)
        around = [(y, x) for y in (-1, 0, 1) for x in (-1, 0, 1) if y or x]
        for _ in range(STEPS):
            neighbours = sum(np.roll(serial, shift, axis=(0, 1)) for shift in around)
            serial = ((neighbours | serial) == 3).astype(np.uint8)
        np.testing.assert_array_equal(cells, serial)


class Fortran(Example):
    def test_wave_matches_a_serial_run_though_a_rank_is_killed(self) -> None:
        height = self.survive("rank-2.pid", "height", BUILD / "bin/example-wave")
        h, v = np.zeros((64, 512)), np.zeros((62, 510))
        h[31, 255] = 1
        for _ in range(STEPS):
            v = v + 0.25 * ((h[1:-1, :-2] + h[1:-1, 2:]) + (h[:-2, 1:-1] + h[2:, 1:-1])) - h[1:-1, 1:-1]
            h[1:-1, 1:-1] += v
        np.testing.assert_allclose(height, h, rtol=0, atol=1e-12)


if __name__ == "__main__":
    unittest.main()
