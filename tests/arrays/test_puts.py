"""Puts wait for nothing but their own pages and their array's rearrangement, and never hit another cell."""

import json
import os
import signal
import textwrap
import unittest

import numpy as np
from test_one_call import INTERRUPT, TRAP
from test_recuts import RecutTest
from user import FDSM, cluster, run

CELLS = 9 * 2**20


class HalfDone(RecutTest):
    def putter(self):
        code = f"""
            if "a" not in block:
                block.array("a", {CELLS}, "u1")
            # The first batch of pages ends before the trap.
            code = put("a", trapped({CELLS}, lambda: (print("half"), await_file("go")), {CELLS} - 4096))
            assert code == 0, code
        """
        putter = self.outsider(INTERRUPT + TRAP + textwrap.dedent(code))
        putter.await_line("half")
        return putter

    def finish(self, putter):
        (self.folder / "go").touch()
        self.succeeds(putter)

    def test_it_holds_up_nobody_and_goes_on_in_the_new_cut(self):
        putter = self.putter()
        self.job(2, f"block.tile('a', {CELLS}, 'u1', halo=9); block.put('a', 7, 0)")
        self.finish(putter)
        self.job(1, "cells = block.get('a'); assert cells[0] == 7 and (cells[1:] == 1).all()")

    def test_it_goes_on_in_the_order_that_a_load_has_left(self):
        self.job(2, f"block.array('a', {CELLS}, 'u1'); block.tile('a', {CELLS}, 'u1', halo=9000)")
        np.save(self.folder / "in.npy", np.zeros(CELLS, "u1"))
        putter = self.putter()
        run(FDSM, "load", "--dir", self.dir, "--array", "a", "--step", 0, self.folder / "in.npy")
        self.finish(putter)
        self.job(1, "cells = block.get('a'); assert cells[-1] == 1 and (cells[1:] >= cells[:-1]).all()")


class Unreachable(RecutTest):
    NODES = 12

    def setUp(self):
        super(RecutTest, self).setUp()
        self.command(1)
        self.enterContext(cluster(self.dir, self.NODES, "32M"))

    def keepers(self, offset):
        return set(json.loads(run(FDSM, "where", "--dir", self.dir, "--json", offset))["keepers"])

    def test_a_put_or_write_that_waits_or_has_timed_out_there_holds_up_no_other_array(self):
        # The healthy array lies in the first shard, with the names and the library's own locks.
        self.succeeds(self.outsider("""
            block.array("near", 64, "i8")
            block.tile("near", 64, "i8", halo=2)
            block.array("far", 2**21, "i8")
        """))
        first = self.keepers(0)
        offset = next(at for at in range(2**20, 2**24, 2**17) if len(self.keepers(at) - first) >= 3)
        paused = sorted(self.keepers(offset) - first)[:3]
        user = self.outsider(
            f"""
            cell = ({offset} - block.arrays()["far"].offset) // 8
            print("ready")
            await_file("paused")
            waiting = [threading.Thread(target=block.put, args=("far", 1, cell + n)) for n in range(64)]
            for thread in waiting:
                thread.start()
            other = fdsm.attach({str(self.dir / f"node-{min(first)}" / "socket")!r})
            other.set_timeout(0.3)
            for call, *arguments in (other.put, "far", 2, cell + 64), (other.write, {offset} + 1024, b"late"):
                try:
                    call(*arguments)
                    raise AssertionError("the page was reached")
                except (fdsm.Unknown, fdsm.Unavailable):
                    pass
            other.set_timeout(30)
            for halo in 1, 2:
                for n in range(64):
                    other.put("near", n + halo, n)
                assert (other.tile("near", 64, "i8", halo=halo).inner == np.arange(64) + halo).all()
            print("served")
            for thread in waiting:
                thread.join()
            assert (block.get("far", np.s_[cell : cell + 64]) == 1).all()
            """,
            min(first),
        )
        user.await_line("ready")
        pids = [int((self.dir / f"node-{node}" / "pid").read_text()) for node in paused]
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            (self.folder / "paused").touch()
            user.await_line("served")
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        self.succeeds(user)


class Sections(RecutTest):
    def test_a_put_inside_a_section_does_not_wait_for_those_that_a_checkpoint_holds_back(self):
        self.job(
            2,
            """
            from concurrent.futures import ThreadPoolExecutor
            block.array("a", (66, 512), "i8")
            block.restore()
            block.set_timeout(30)
            done = threading.Event()
            def keep_putting(row):
                while not done.is_set():
                    block.put("a", 1, (row, 0))
            def sections():
                while not done.is_set():
                    with block.lock(rank):
                        for _ in range(5):
                            block.put("a", 2, (64 + rank, 0))
                    time.sleep(0.01)
            def checkpoint(step):
                while True:
                    try:
                        return block.checkpoint(step)
                    except fdsm.Invalid as error:
                        assert "holds a lock" in str(error), error
            with ThreadPoolExecutor(33) as pool:
                work = [pool.submit(keep_putting, 32 * rank + n) for n in range(32)] + [pool.submit(sections)]
                try:
                    for step in range(1, 21):
                        checkpoint(step)
                finally:
                    done.set()
                for one in work:
                    one.result()
            """,
        )


if __name__ == "__main__":
    unittest.main()
