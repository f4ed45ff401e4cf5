"""Boundary values outlast a cut that has no place for them, and a load replaces whatever tiles have left."""

import os
import signal
import textwrap
import time

import fdsm
import numpy as np
from test_tiles import TileTest
from user import FDSM, cluster, python_on, run, socket_of

CUTS = """
block.restore()
values = numbered((14, 16))

def cut(halo, periodic=(False, False)):
    tile = block.tile("u", (10, 12), halo=halo, periodic=periodic, parts=(-1, -1))
    frame = (slice(own.start + 2 - wide, own.stop + 2 + wide) for own, wide in zip(tile.where, halo))
    return tile, values[tuple(frame)]

def fill(halo):
    tile, wanted = cut(halo)
    tile.data[...] = wanted

def check(halo):
    tile, wanted = cut(halo)
    assert np.array_equal(tile.data, wanted), (halo, tile.data, wanted)
"""


class Boundaries(TileTest):
    def cuts(self, ranks, code, *options):
        self.job(ranks, CUTS + textwrap.dedent(code), *options)

    def test_they_come_back_with_the_halos_also_from_a_checkpoint(self):
        self.cuts(2, """
            fill((2, 2))
            cut((0, 0))
            check((1, 2))
            values[1:-1, 1:-1] += 1000
            fill((1, 1))
            cut((2, 2), (True, False))
            block.checkpoint(1)
        """)
        self.cuts(4, "values[1:-1, 1:-1] += 1000; check((2, 2))", "--resume")

    def test_room_that_was_made_for_them_after_a_checkpoint_hides_none_that_it_has(self):
        self.cuts(1, """
            fill((1, 1))
            cut((0, 0))
            block.checkpoint(1)
            fill((2, 2))
            cut((0, 0))
            block.restore()
            check((1, 1))
        """)

    def test_a_load_clears_them(self):
        self.cuts(2, "fill((2, 2)); cut((0, 0)); block.checkpoint(1)")
        np.save(self.folder / "u.npy", np.zeros((10, 12)))
        with cluster(self.dir):
            run(FDSM, "load", "--dir", self.dir, "--array", "u", "--step", 1, self.folder / "u.npy")
        self.cuts(2, "values[...] = 0; cut((0, 0)); check((2, 2))", "--resume")

    def test_a_restore_to_before_its_first_opening_makes_an_array_plain(self):
        self.cuts(1, """
            cut((1, 1))
            block.release("u")
            block.restore()
            block["u"][...] = values[2:-2, 2:-2]
            assert np.array_equal(cut((1, 1))[0].inner, values[2:-2, 2:-2])
        """)

    def cut_an_opening_short(self):
        """Returns the name of an array of which only the annex has been made."""
        with fdsm.attach(socket_of(self.dir)) as block:
            for name in (f"u{number}" for number in range(50)):
                opens = f"os.kill(os.getpid(), 19); block.tile('{name}', (10, 12), halo=1)"
                with python_on(self.dir, 1, opens) as opener:
                    os.waitid(os.P_PID, opener.process.pid, os.WSTOPPED)
                    while f"{name}#tiles0" not in block.arrays():
                        opener.process.send_signal(signal.SIGCONT)
                        time.sleep(0.0001)
                        opener.process.send_signal(signal.SIGSTOP)
                        time.sleep(0.005)
                    opener.process.kill()
                if name not in block.arrays():
                    return name
        self.fail("every opening finished")

    def test_a_load_after_an_opening_that_was_cut_short_gives_its_cells(self):
        np.save(self.folder / "u.npy", np.arange(120.0).reshape(10, 12))
        self.dir = self.folder / "job"
        with cluster(self.dir, nodes=5, size="64M"):
            name = self.cut_an_opening_short()
            run(FDSM, "load", "--dir", self.dir, "--array", name, self.folder / "u.npy")
        self.job(1, f"assert list(block.tile('{name}', (10, 12), halo=1).inner.flat) == list(range(120))")
