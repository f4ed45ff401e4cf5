"""Several processes or handles of a rank take turns with its tile."""

import textwrap

from test_tiles import TileTest

TURNS = """
import itertools
turns = itertools.count(1)

def open_on(handle):
    return handle.tile("u", (12,), halo=1, periodic=True)

def steps(tile, count):
    for turn in itertools.islice(turns, count):
        time.sleep(0.02 * (rank == turn % 3))
        tile.inner[...] = turn
        tile.refresh()
        assert (tile.data == turn).all(), (turn, tile.data)

def in_worker(work, count=0):
    if os.fork() == 0:
        with fdsm.attach() as own:
            work(own)
        os._exit(0)
    assert os.wait()[1] == 0
    list(itertools.islice(turns, count))

def workers_steps(count):
    in_worker(lambda own: steps(open_on(own), count), count)

block.restore()
tile = open_on(block)
"""


class SharedTiles(TileTest):
    def turns(self, code):
        self.job(3, TURNS + textwrap.dedent(code))

    def test_a_rank_goes_on_after_its_workers(self):
        self.turns("""
            for count in 2, 5, 1, 2:
                steps(tile, 2)
                workers_steps(count)
            steps(tile, 2)
        """)

    def test_two_handles_alternate(self):
        self.turns("""
            steps(tile, 1)
            if os.fork() == 0:
                tiles = [open_on(fdsm.attach()) for _ in range(2)]
                for count in 1, 4, 2, 3:
                    steps(tiles[count > 2], count)
                os._exit(0)
            assert os.wait()[1] == 0
        """)

    def test_only_one_rank_has_a_worker(self):
        self.turns("""
            if rank == 0:
                workers_steps(5)
            else:
                steps(tile := open_on(block), 5)
            steps(tile, 3)
        """)

    def test_a_worker_restores(self):
        self.turns("""
            steps(tile, 2)
            workers_steps(9)
            block.checkpoint(1)
            steps(tile := open_on(block), 3)
            in_worker(lambda own: own.restore())
            steps(tile, 4)
        """)

    def test_another_handle_goes_on_with_a_refresh_that_has_timed_out(self):
        self.turns("""
            def work(first):
                tiles = open_on(first), open_on(fdsm.attach())
                steps(tiles[0], 2)
                if rank == 0:
                    tiles[0].inner[...] = 3
                    first.set_timeout(0.01)
                    try:
                        tiles[0].refresh()
                    except fdsm.Unknown:
                        open("timed out", "w").close()
                while not os.path.exists("timed out"):
                    time.sleep(0.01)
                steps(tiles[1], 3)
                first.set_timeout(None)
            in_worker(work)
        """)

    def test_only_one_rank_uses_the_newer_opening(self):
        self.turns("""
            def work(first):
                steps(older := open_on(first), 2)
                newer = open_on(fdsm.attach())
                for turn in 0, 1, 2:
                    steps(newer if rank == turn else older, 2)
            in_worker(work)
        """)

    def test_only_one_rank_restores_through_a_worker(self):
        self.turns("""
            steps(tile, 2)
            block.checkpoint(1)
            in_worker(lambda own: own.restore()) if rank == 0 else block.restore()
            steps(tile, 3)
        """)

    def test_a_worker_opens_another_cut_and_then_the_old_one(self):
        self.turns("""
            def work(own):
                wide(own, 8); own.release("w"); wide(own, 1)
            wide = lambda handle, halo: handle.tile("w", (128, 512), halo=halo, periodic=True)
            steps(tile := wide(block, 1), 3)
            in_worker(work)
            steps(tile, 3)
        """)
