"""A call that makes many requests has one timeout, hears every interrupt, and says truly what it has done."""

import os
import sys
import textwrap
import unittest

from test_recuts import CHECK, FILL, RecutTest
from test_tiles import PREAMBLE
from user import Background

INTERRUPT = """
from fdsm._library import c
def interrupt():
    c.fdsm_interrupt(block._open.handle)
"""

# A page in the buffer's middle is unreadable. The library's touch runs a handler, which makes it readable.
TRAP = """
import ctypes, mmap
libc = ctypes.CDLL(None)
def trapped(count, action, at=None):
    memory = np.frombuffer(mmap.mmap(-1, count), "u1")
    memory[...] = 1
    page = ctypes.c_void_p(memory.ctypes.data + (at or count // 8192 * 4096))
    @ctypes.CFUNCTYPE(None, ctypes.c_int)
    def handler(_):
        libc.mprotect(page, 4096, 3)
        action()
    trapped.handler = handler
    libc.signal(signal.SIGSEGV, handler)
    libc.mprotect(page, 4096, 0)
    return memory

def put(name, cells):
    box = [(ctypes.c_int64 * 1)(number) for number in (0, cells.size)]
    return c.fdsm_array_put(block._open.handle, name.encode(), 2, 1, *box, cells.ctypes.data)
UNKNOWN = 3
"""


class OneCall(RecutTest):
    def run_outside(self, code):
        return self.succeeds(self.outsider(INTERRUPT + TRAP + textwrap.dedent(code)))

    def test_a_put_stops_when_its_time_is_up_or_it_is_interrupted_between_requests(self):
        self.run_outside("""
            block.array("a", 17 * 2**20, "u1")
            assert put("a", trapped(17 * 2**20, interrupt)) == UNKNOWN
            assert block.get("a", 0) == 1 and block.get("a", -1) == 0
            block.set_timeout(2)
            assert put("a", trapped(17 * 2**20, lambda: time.sleep(2))) != 0
            block.set_timeout(None)
            assert block.get("a", -1) == 0
            assert block.tile("b", 5).inner.sum() == 0, "no put has kept its lock"
        """)

    def test_a_put_that_is_refused_half_way_does_not_say_that_nothing_happened(self):
        putter = self.outsider(
            INTERRUPT
            + TRAP
            + textwrap.dedent("""
                block.array("a", 17 * 2**20, "u1")
                code = put("a", trapped(17 * 2**20, lambda: (print("half"), await_file("restored"))))
                assert code == UNKNOWN, code
            """)
        )
        putter.await_line("half")
        code = PREAMBLE + "block.restore(); open('restored', 'w').close(); time.sleep(600)"
        with Background(*self.command(5), sys.executable, "-uc", code, cwd=self.folder):
            self.succeeds(putter)

    def test_a_reduction_hears_an_interrupt_between_its_pieces(self):
        self.run_outside("""
            values = trapped(2**20, interrupt)
            reduce = lambda: c.fdsm_allreduce(block._open.handle, values.ctypes.data, values.size, 2, 1)
            assert reduce() == UNKNOWN and reduce() == 0 and (values == 1).all()
        """)

    def test_interrupts_do_not_break_an_opening_or_a_restore(self):
        self.job(4, FILL + "block.checkpoint(1)")
        code = """
            def pester():
                while not done:
                    interrupt()
                    time.sleep(0.005)
            def again(call, *arguments, **options):
                while True:
                    try:
                        return call(*arguments, **options)
                    except (fdsm.Unknown, fdsm.Unavailable):
                        pass
            block.map()
            done = rank == 0
            pest = threading.Thread(target=pester)
            pest.start()
            tile = again(block.tile, "a", shape, halo=1)
            assert again(block.restore) == 1
            done = True
            pest.join()
            assert (tile.inner == whole[tile.where]).all()
        """
        self.job(2, INTERRUPT + textwrap.dedent(code))
        self.job(3, CHECK)

    def test_a_look_at_the_running_job_ends_with_the_calls_timeout(self):
        # Such a job has no launcher on this machine's books, so its lock is tried for a third of a lease.
        command = [*self.command(1)[:1], "join", "--dir", self.dir, "--", sys.executable, "-uc"]
        code = PREAMBLE + "print('ready'); time.sleep(600)"
        with Background(*command, code, env={**os.environ, "PMI_RANK": "0", "PMI_SIZE": "1"}) as job:
            job.await_line("ready")
            self.run_outside("""
                block.set_timeout(0.05)
                try:
                    block.checkpoint(1)  # It would be refused, had it waited on.
                    raise AssertionError("it was accepted")
                except fdsm.Unavailable:
                    pass
            """)

    def test_a_childs_refused_refresh_sends_nothing(self):
        self.job(
            2,
            """
            tile = block.tile("a", 8, halo=1, periodic=True)
            tile.refresh()
            if rank == 0:
                tile.inner[...] = 1
                if (child := os.fork()) == 0:
                    os._exit(0 if "fork" in refused(tile.refresh) else 1)
                assert os.waitpid(child, 0)[1] == 0
            block.barrier()
            if rank == 1:
                block.set_timeout(0.3)
                try:
                    tile.refresh()
                    raise AssertionError("the neighbour has not called yet")
                except fdsm.Unknown:
                    block.set_timeout(None)
            block.barrier()
            tile.inner[...] = 2
            tile.refresh()
            assert rank == 0 or tile.data[0] == 2
            """,
        )

    def test_a_put_changes_each_page_at_once(self):
        self.job(
            3,
            """
            block.array("a", (1024, 4), "i1")
            block.put("a", -1, np.s_[:, 3])
            for turn in range(40):
                block.barrier()
                if rank < 2:
                    block.put("a", 2 * turn + rank, np.s_[:, :3])
                for _ in range(20):
                    cells = block.get("a")
                    assert (cells[:, :3] == cells[0, 0]).all() and (cells[:, 3] == -1).all()
            """,
        )


if __name__ == "__main__":
    unittest.main()
