"""Reductions and broadcasts between real processes."""

import sys
import textwrap
import unittest

from user import FDSM, UserTest, run

PREAMBLE = """
import fdsm, numpy as np, os, time
block = fdsm.attach()
rank, ranks = block.rank, block.ranks

def values_of(rank, count, dtype=np.float64):
    random = np.random.default_rng(rank)
    if np.dtype(dtype).kind in "iu":
        return np.frombuffer(random.bytes(count * np.dtype(dtype).itemsize), dtype).copy()
    values = random.normal(size=count) * 10.0 ** random.integers(-6, 6, count)
    return (values * (1 - 2j) if np.dtype(dtype).kind == "c" else values).astype(dtype)

def in_pairs(terms):
    while len(terms) > 1:
        terms = [sum(terms[at + 1 : at + 2], terms[at]) for at in range(0, len(terms), 2)]
    return terms[0]

def check_sum(mine):
    expected = in_pairs([values_of(other, mine.size, mine.dtype) for other in range(ranks)])
    assert mine.tobytes() == expected.tobytes(), (mine.dtype, mine.size)
"""


class Values(UserTest):
    tuning = ()

    def job(self, ranks, code, nodes=5):
        program = PREAMBLE + textwrap.dedent(code)
        options = ["-n", ranks, "--nodes", nodes, "--size", "16M", *self.tuning]
        return run(FDSM, "run", *options, "--", sys.executable, "-uc", program, cwd=self.folder)

    def test_a_sum_has_the_documented_bits_wherever_its_ranks_run(self):
        for ranks, nodes in (1, 5), (7, 5), (7, 7), (13, 5):
            self.job(
                ranks,
                """
                for count in 0, 1, 16384, 40_001:
                    check_sum(block.allreduce(values_of(rank, count)))
                """,
                nodes,
            )

    def test_every_type_and_op(self):
        self.job(
            6,
            """
            for dtype in "i1 u1 i2 u2 i4 u4 i8 u8 f4 f8 c8 c16".split():
                check_sum(block.allreduce(values_of(rank, 100, dtype)))
                everybody = np.array([values_of(other, 100, dtype) for other in range(ranks)])
                for op in [] if dtype[0] == "c" else ["min", "max"]:
                    found = block.allreduce(values_of(rank, 100, dtype), op)
                    assert (found == getattr(everybody, op)(axis=0)).all(), (dtype, op)
            assert block.allreduce(rank) == 15 and block.allreduce(0.5) == 3.0
            """,
        )

    def test_buffers_may_have_strides_or_lie_in_the_block(self):
        self.job(
            6,
            """
            rows = block.array("rows", (ranks, 20_001))
            rows[rank] = values_of(rank, 20_001)
            check_sum(block.allreduce(rows[rank]))
            for root in 0, 5:
                rows[rank] = values_of(rank, 20_001)
                block.broadcast(rows[rank], root)
                assert (rows[rank] == values_of(root, 20_001)).all()
            table = np.full((4, 3), rank, order="CF"[rank % 2])
            table[1] = [rank, 2 * rank, 3 * rank]
            block.allreduce(table[:2])
            assert table[1].tolist() == [15, 30, 45] and (table[2:] == rank).all()
            """,
        )

    def test_a_broadcast_of_some_fields_leaves_the_others(self):
        self.job(
            2,
            """
            for fields in ["x", "v"], ["x", "id"], ["v", "id"], ["x", "id", "v"]:
                points = np.full(3, rank + 1, [("x", "f8"), ("id", "i8"), ("v", "f8")])
                block.broadcast(points[fields])
                for name in points.dtype.names:
                    assert (points[name] == (1 if name in fields else rank + 1)).all(), (fields, points)
            points = np.full(4, rank + 1, points.dtype)
            block.broadcast(points.view([("pair", points[["x", "v"]].dtype, 2)]))
            assert points.tolist() == [(1, rank + 1, 1)] * 4, points
            """,
        )

    def test_a_checkpoint_that_is_started_leaves_out_later_results(self):
        self.job(
            3,
            """
            block.restore()
            mine = block.array("marks", (ranks, 1))[rank]
            mine[:] = 1
            block.checkpoint_start(7)
            assert block.allreduce(mine) == 3
            if rank == 1:
                block.checkpoint_wait()
            assert block.restore() == 7 and mine == 1
            """,
        )

    def test_sums_with_no_pages_around_them_need_no_node_even_when_ranks_are_late(self):
        self.job(
            7,
            """
            terms = [values_of(other, 600) for other in range(ranks)]
            expected = in_pairs(terms)
            for at in range(600):
                if rank == 3 and at == 500:
                    while not os.path.exists("late"):
                        time.sleep(0.01)
                mine = terms[rank][at : at + 1].copy()
                block.set_timeout(0.2 if rank == 0 and at == 500 else None)
                try:
                    block.allreduce(mine)
                except (fdsm.Unavailable, fdsm.Unknown):
                    open("late", "w").close()
                    block.set_timeout(None)
                    block.allreduce(mine)
                assert mine[0] == expected[at], at
                mine[0] = rank
                block.broadcast(mine, at % ranks)
                assert mine[0] == at % ranks, at
            assert block.counter("board_meetings") > 0 and block.counter("barriers") > 1100
            """,
        )

    def test_a_ranks_floating_point_mode_changes_no_result_and_is_kept(self):
        self.job(
            3,
            """
            import ctypes
            libm = ctypes.CDLL("libm.so.6")
            usual, odd, after = [(ctypes.c_uint32 * 8)() for _ in range(3)]  # A fenv_t ends with MXCSR.
            libm.fegetenv(usual), libm.fegetenv(odd)
            upward, flush_to_zero, trap_overflow = 0x5F80, 0x9FC0, 0x1B80
            odd[7] = (upward, flush_to_zero, trap_overflow)[rank]
            terms = np.array([[1, 3e-310, 1e308], [1e-30, 1e-310, 1e308], [1e-30, 2e-310, 1e308]])
            for op, expected in ("sum", in_pairs(list(terms))), ("min", terms.min(axis=0)):
                before = block.counter("board_meetings")
                enough = False
                while not enough:
                    mine = np.append(terms[rank], block.counter("board_meetings") > before + 20)
                    libm.fesetenv(odd)
                    block.allreduce(mine, op)
                    libm.fegetenv(after), libm.fesetenv(usual)
                    assert mine[:3].tobytes() == expected.tobytes() and after[7] >> 6 == odd[7] >> 6, mine
                    enough = mine[3]
            """,
        )

    def test_a_child_of_fork_has_no_board(self):
        self.job(
            2,
            """
            def has_board():
                return "/SYSV" in open("/proc/self/maps").read()
            while not block.allreduce(int(has_board()), "min"):
                pass
            if os.fork() == 0:
                os._exit(has_board())
            assert os.wait()[1] == 0
            """,
        )

    def test_calls_on_the_board_come_to_wait_for_a_node_that_has_stalled(self):
        self.job(
            1,
            """
            import pathlib, signal
            node = int(pathlib.Path(os.environ["FDSM_SOCKET"]).with_name("pid").read_text().split()[0])
            while block.counter("board_meetings") < 2000:
                block.barrier()
            block.set_timeout(0.1)
            os.kill(node, signal.SIGSTOP)
            try:
                until = time.monotonic() + 20
                while time.monotonic() < until:
                    block.barrier()
                raise AssertionError("it ran on")
            except (fdsm.Unavailable, fdsm.Unknown):
                block.set_timeout(None)
            finally:
                os.kill(node, signal.SIGCONT)
            """,
        )

    def test_a_call_that_a_child_left_unfinished_is_the_one_that_its_rank_goes_on_with(self):
        self.job(
            2,
            """
            for at in range(200):
                if rank == 0 and at == 100:
                    if os.fork() == 0:
                        child = fdsm.attach()
                        child.set_timeout(0.1)
                        try:
                            child.allreduce(at)
                        finally:
                            os._exit(0)
                    os.wait()
                    open("late", "w").close()
                while at == 100 and not os.path.exists("late"):
                    pass
                if at == 150:
                    block.read(0, 8)
                assert block.allreduce(at) == 2 * at, at
            """,
        )

    def test_a_long_sum_goes_on_after_each_timeout(self):
        output = self.job(
            2,
            """
            mine, timeouts = values_of(rank, 1_000_000), 0
            while rank == 1 and not os.path.exists("late"):
                time.sleep(0.01)
            block.set_timeout(0.002)
            while True:
                try:
                    block.allreduce(mine)
                    break
                except (fdsm.Unavailable, fdsm.Unknown):
                    timeouts += 1
                    open("late", "w").close()
            block.set_timeout(None)
            check_sum(mine)
            print("rank", rank, "timed out" if timeouts else "did not")
            """,
        )
        self.assertIn("timed out", output)


if __name__ == "__main__":
    unittest.main()
