"""Tiled arrays, against NumPy's idea of the whole array."""

import os
import re
import signal
import sys
import textwrap
import unittest

import numpy as np
from user import BUILD, FDSM, Background, UserTest, attempt, cluster, python_on, run

PREAMBLE = """
import fdsm, numpy as np, os, time
block = fdsm.attach()
rank = block.rank

def numbered(shape, dtype="f8", turn=0):
    return ((np.arange(np.prod(shape)).reshape(shape) + 7 * turn) % 30011 + 1).astype(dtype)

def with_halos(whole, tile, halo, periodic):
    for axis, (width, wraps) in enumerate(zip(halo, periodic)):
        widths = [(width, width) if other == axis else (0, 0) for other in range(whole.ndim)]
        whole = np.pad(whole, widths, "wrap" if wraps else "constant")
    return whole[tuple(slice(own.start, own.stop + 2 * width) for own, width in zip(tile.where, halo))]

def refused(call, *arguments, **options):
    try:
        call(*arguments, **options)
    except fdsm.Invalid as error:
        return str(error)
    raise AssertionError("it was accepted")
"""


class TileTest(UserTest):
    def command(self, ranks, *options):
        self.dir = self.folder / "job"
        return [FDSM, "run", "-n", ranks, "--nodes", 5, "--size", "64M", "--dir", self.dir, *options, "--"]

    def attempt(self, ranks, code, *options):
        program = PREAMBLE + textwrap.dedent(code)
        return attempt(*self.command(ranks, *options), sys.executable, "-uc", program, cwd=self.folder)

    def job(self, ranks, code, *options):
        status, output = self.attempt(ranks, code, *options)
        self.assertEqual(status, 0, output)
        return output

    def dump(self, name, *options):
        with cluster(self.dir):
            run(FDSM, "dump", "--dir", self.dir, "--array", name, *options, self.folder / "out.npy")
        return np.load(self.folder / "out.npy")


class Halos(TileTest):
    def test_every_halo_mirrors_the_whole_array(self):
        code = """
            block.restore()
            cases = [
                ((37, 1013), "f8", (1, 1), (-1, -1), (False, False), "C"),
                ((41, 29), "f4", (3, 2), (-1, -1), (True, True), "F"),
                ((50,), "u1", (4,), (0,), (True,), "C"),
                ((5, 23, 19), "c16", (0, 2, 1), (0, 0, 0), (False, False, True), "C"),
                ((14, 3, 25), "i2", (1, 1, 2), (-1, 1, -1), (True, True, False), "F"),
                ((12, 700), "i8", (2, 1), (-1, 1), (False, True), "C"),
            ]
            tiles = [
                block.tile(f"a{n}", shape, dtype, halo=halo, parts=parts, periodic=periodic, order=order)
                for n, (shape, dtype, halo, parts, periodic, order) in enumerate(cases)
            ]
            for turn in range(5):
                for n, (tile, (shape, dtype, halo, _, periodic, order)) in enumerate(zip(tiles, cases)):
                    whole = numbered(shape, dtype, turn)
                    tile.inner[...] = whole[tile.where]
                    tile.refresh()
                    assert np.array_equal(tile.data, with_halos(whole, tile, halo, periodic)), (n, turn)
                    assert tile.data.flags[order]
            block.barrier()
            for n, (shape, dtype, *_, order) in enumerate(cases):
                whole = numbered(shape, dtype, turn)
                assert np.array_equal(block.get(f"a{n}"), whole.T if order == "F" else whole), n
        """
        for ranks in 1, 4, 6:
            with self.subTest(ranks):
                self.job(ranks, code, "--fresh")

    def test_corners_may_be_left_out_and_boundary_values_reach_them_otherwise(self):
        self.job(
            4,
            """
            for corners in True, False:
                tile = block.tile(f"corners {corners}", (10, 10), halo=1, corners=corners)
                assert tile.parts == (2, 2)
                tile.inner[...] = rank + 1
                if rank == 1:
                    tile.data[0, 1:-1] = 100
                tile.refresh()
                if rank == 0:
                    assert tile.data[:, -1].tolist() == [100, 2, 2, 2, 2, 2, 4 if corners else 0]
            """,
        )

    def test_wrapped_cells_stay_in_a_new_cut_only_along_axes_that_still_wrap(self):
        code = """
            whole = numbered((6, 8))
            tile = block.tile("a", whole.shape, halo=1, periodic=True)
            tile.inner[...] = whole[tile.where]
            tile.refresh()
            tile = block.tile("a", whole.shape, halo=1, periodic=(False, True))
            assert np.array_equal(tile.data, with_halos(whole, tile, (1, 1), (False, True))), tile.data
            """
        self.job(4, code)

    def test_a_refresh_goes_on_after_a_timeout(self):
        self.job(
            2,
            """
            tile = block.tile("a", 8, halo=1, periodic=True)
            for turn in 1, 2, 3:
                tile.inner[...] = 10 * turn + rank
                while rank == 1 and not os.path.exists(str(turn)):
                    time.sleep(0.01)
                block.set_timeout(0.02)
                while True:
                    try:
                        tile.refresh()
                        break
                    except (fdsm.Unavailable, fdsm.Unknown):
                        open(str(turn), "w").close()
                block.set_timeout(None)
                assert tile.data[0] == tile.data[-1] == 10 * turn + 1 - rank
            """,
        )

    def test_mistakes_are_named(self):
        status, output = self.attempt(
            4,
            """
            assert "as wide as their halos" in refused(block.tile, "a", (3, 3), halo=2)
            assert "number of ranks, 4" in refused(block.tile, "a", (9, 9), parts=(3, 1))
            assert "larger --size" in refused(block.tile, "a", (2900, 2900), halo=1)
            assert "at most 52 bytes" in refused(block.tile, "a" * 53, 9)
            assert not block.arrays()
            block.barrier()
            stale = block.tile("a", (8, 8), halo=1)
            assert "exists as float64[8, 8]" in refused(block.tile, "a", (8, 9), halo=1)
            assert "is tiled" in refused(block.array, "a", (8, 8)) and refused(block.__getitem__, "a")
            assert "no index 8" in refused(block.get, "a", (1, 8))
            block.tile("a", (8, 8), halo=2)
            assert "cut anew" in refused(stale.refresh)
            block.tile("b", (8, 8), halo=1, periodic=rank == 2)
            """,
        )
        self.assertEqual(status, 1, output)
        self.assertIn("where rank 2 called fdsm_tile_open with another array or tiling", output)


class WholeArrays(TileTest):
    ADD_ONE = """
        step = block.restore()
        tile = block.tile("a", (301, 517), "i4", halo=2)
        assert (tile.inner == numbered((301, 517), "i4")[tile.where] + step).all()
        tile.inner[...] += 1
        block.checkpoint(step + 1)
    """

    def test_it_is_loaded_resumed_on_other_ranks_and_dumped(self):
        whole = (np.arange(301 * 517).reshape(301, 517) % 30011 + 1).astype("i4")
        np.save(self.folder / "in.npy", whole)
        self.command(1)
        load = [FDSM, "load", "--dir", self.dir, "--array", "a", self.folder / "in.npy"]
        with cluster(self.dir, 5, "64M"):
            run(*load)
        for step, ranks in enumerate([4, 6, 1, 4], 1):
            self.job(ranks, self.ADD_ONE, "--resume")
            np.testing.assert_array_equal(self.dump("a"), whole + step)
        with cluster(self.dir):
            run(*load, "--step", 0)
        self.job(4, self.ADD_ONE, "--resume")
        np.testing.assert_array_equal(self.dump("a"), whole + 1)

    def test_a_restore_brings_back_the_cells_of_another_cut(self):
        self.job(
            6,
            """
            whole = numbered((30, 40))
            block.restore()
            rows = block.tile("a", whole.shape, halo=1, parts=(6, 1))
            rows.inner[...] = whole[rows.where]
            if rank == 0:
                rows.data[0] = -1
            block.checkpoint(1)
            tile = block.tile("a", whole.shape, halo=1, parts=(2, 3))
            for turn in range(3):
                tile.refresh()
                expected = with_halos(whole, tile, (1, 1), (False, False))
                expected[0] = -1 if rank < 3 else expected[0]
                assert (tile.data == expected).all(), turn
                tile.data[...] = 0
                tile.refresh()
                assert block.restore() == 1
            """,
        )

    def test_a_restore_on_another_handle_brings_them_back_too(self):
        self.job(
            6,
            """
            whole = numbered((30, 40))
            other = fdsm.attach()
            other.restore()
            rows = block.tile("a", whole.shape, parts=(6, 1))
            rows.inner[...] = whole[rows.where]
            other.checkpoint(1)
            tile = block.tile("a", whole.shape, parts=(2, 3))
            assert other.restore() == 1
            assert (tile.inner == whole[tile.where]).all()
            """,
        )

    def test_what_was_put_survives_going_back_to_before_the_first_opening(self):
        self.job(
            4,
            """
            block.restore()
            block.tile("a", (6, 6)).inner[...] = 5
            block.close()
            block = fdsm.attach()
            block.restore()
            if rank == 0:
                assert not block.get("a").any()
                block.put("a", [1, 2], np.s_[4, 2:4])
            tile = block.tile("a", (6, 6), halo=1)
            assert block.allreduce(tile.inner.sum()) == 3 and block.get("a", (4, -3)) == 2
            """,
        )

    def test_an_outsider_may_look_but_not_cut_it_under_a_job(self):
        code = "block.tile('a', 9).inner[...] = rank; block.barrier(); print('filled'); time.sleep(600)"
        with Background(*self.command(3), sys.executable, "-uc", PREAMBLE + code) as job:
            job.await_line("filled")
            with python_on(self.dir, 4, "print(block.get('a', slice(2, 7))); block.tile('a', 9)") as outsider:
                output = outsider.finish()[1]
        self.assertIn("[0. 1. 1. 1. 2.]", output)
        self.assertIn("cannot be cut anew", output)


def plate_after(steps):
    plate = np.zeros((63, 77))
    plate[0, 1:-1] = 100
    for _ in range(steps):
        plate[1:-1, 1:-1] = (plate[:-2, 1:-1] + plate[2:, 1:-1] + plate[1:-1, :-2] + plate[1:-1, 2:]) / 4
    return plate[1:-1, 1:-1]


class HeatInC(TileTest):
    program = BUILD / "bin" / "example-tiled-heat"

    def test_it_survives_a_kill_and_ends_on_other_ranks(self):
        # The first run has no end, so that the kill cannot come too late.
        with Background(*self.command(4), self.program, 61, 75, 10**9, 1) as job:
            job.await_line("saved step 3")
            os.kill(int((self.dir / "rank-2.pid").read_text()), signal.SIGKILL)
            job.await_line("starting at step")
            job.await_line("saved step")
            running = self.folder / "running.npy"
            said = run(FDSM, "dump", "--dir", self.dir, "--array", "plate", running)
        dumped = int(re.search(r"at step (\d+)", said)[1])
        np.testing.assert_array_equal(np.load(running), plate_after(dumped))
        output = run(*self.command(6, "--resume"), self.program, 61, 75, 0, 0)
        reached = int(re.search(r"starting at step (\d+) on \d x \d", output)[1])
        self.assertGreater(reached, 3)
        output = run(*self.command(6, "--resume"), self.program, 61, 75, reached + 200, 100)
        plate = plate_after(reached + 200)
        self.assertIn(f"heat={(plate * 1e6).astype('i8').sum()} ", output)
        np.testing.assert_array_equal(self.dump("plate"), plate)


class HeatInFortran(HeatInC):
    program = BUILD / "bin" / "example-tiled-heat-fortran"


if __name__ == "__main__":
    unittest.main()
