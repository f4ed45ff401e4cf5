"""Ranks that share no memory, and so meet and pass strips on sockets of their own."""

import textwrap
import unittest

import test_mistakes
import test_values
from user import UserTest

TCP = "--tune", "shared_memory=false"

SOCKETS = """
import pathlib, socket

def own_sockets():
    fds = [fd for fd in range(3, 256) if pathlib.Path(f"/proc/self/fd/{fd}").is_socket()]
    found = [socket.socket(fileno=os.dup(fd)) for fd in fds if not os.get_inheritable(fd)]
    return [one for one in found if one.family == socket.AF_INET]

block.restore()
strips = block.array("strips", (ranks, 2, 512))
steps = 0

def step(vote=1):
    global steps
    steps += 1
    strips[rank, steps % 2, :100] = 1000 * steps + rank
    total, votes = block.allreduce(np.array([steps + rank, vote]))
    assert total == ranks * steps + sum(range(ranks)), steps
    for other in (rank + 1) % ranks, (rank - 1) % ranks:
        assert (strips[other, steps % 2, :100] == 1000 * steps + other).all(), steps
    return votes == ranks
"""


class AsOnABoard(UserTest):
    tuning = TCP
    others = test_values.Values
    job = others.job
    test_late_ranks = others.test_sums_with_no_pages_around_them_need_no_node_even_when_ranks_are_late
    test_floating_point_modes = others.test_a_ranks_floating_point_mode_changes_no_result_and_is_kept
    test_a_childs_call = others.test_a_call_that_a_child_left_unfinished_is_the_one_that_its_rank_goes_on_with


class RefusedAsOnABoard(UserTest):
    tuning = TCP
    others = test_mistakes.Mistakes
    job, assert_ends = others.job, others.assert_ends
    test_calls_that_differ = others.test_ranks_that_have_come_to_meet_among_themselves_are_refused_too
    test_an_unfinished_call = others.test_no_barrier_passes_while_another_call_is_unfinished


class Sockets(UserTest):
    tuning = TCP

    def job(self, code):
        test_values.Values.job(self, 4, SOCKETS + textwrap.dedent(code))

    def test_lanes_that_are_cut_cost_no_answer(self):
        self.job(
            """
            while not step(block.counter("board_meetings") > 20 and block.counter("pages_imported") > 20):
                pass
            for one in own_sockets() if rank == 2 else []:
                one.shutdown(socket.SHUT_RDWR)
            for _ in range(300):
                step()
            assert block.counter("roll_calls") > 0
            """
        )

    def test_a_rank_that_nobody_can_reach_is_soon_left_to_the_nodes(self):
        self.job(
            """
            deaf = False
            while not block.allreduce(int(deaf), "min"):
                for listener in [] if deaf else own_sockets():
                    listener.shutdown(socket.SHUT_RDWR)
                    deaf = True
            for _ in range(1000):
                step()
            assert block.counter("board_meetings") == 0 and block.counter("roll_calls") < 20
            """
        )

    def test_a_child_of_fork_has_no_lanes(self):
        self.job(
            """
            while not step(len(own_sockets()) > 1):
                pass
            if os.fork() == 0:
                os._exit(len(own_sockets()))
            assert os.wait()[1] == 0
            """
        )

    def test_no_port_is_opened_if_memory_is_shared_or_the_site_says_so(self):
        for self.tuning in (), (*TCP, "--tune", "rank_sockets=false"):
            self.job(
                """
                for _ in range(100):
                    step(), block.barrier(), block.barrier()
                assert not own_sockets()
                """
            )


if __name__ == "__main__":
    unittest.main()
