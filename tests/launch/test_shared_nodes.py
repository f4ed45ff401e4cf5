"""A host's ranks share a node for each socket."""

import os
import signal
from unittest import mock

from c_program import c_program
from jobs import HostsTest, node_of_rank, node_pid, rank_pid
from user import run

# Each rank raises its word, and waits for the next rank's. Then it checks what was stored before that.
RING = r"""
int main(int count, char** words) {
  fdsm_t* dsm;
  uint64_t (*pages)[512], step, before, after;
  CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_map(dsm, (void**)&pages));
  CHECK(count < 3 || !fdsm_restore(dsm, &step));
  const int rank = fdsm_rank(dsm), next = (rank + 1) % fdsm_ranks(dsm);
  CHECK(!fdsm_barrier(dsm) && !fdsm_counter(dsm, "turns", &before));
  for (uint64_t round = 1; round <= strtoull(words[1], NULL, 10); round++) {
    pages[rank][1 + round % 8] = 3 * round;
    __atomic_store_n(&pages[rank][0], round, __ATOMIC_RELEASE);
    CHECK(!fdsm_wait_at_least(dsm, next * 4096, round));
    CHECK(pages[next][1 + round % 8] == 3 * round);
    if (round == 100) CHECK(!fdsm_checkpoint(dsm, round));
    if (round == 200 && rank == 1) usleep(100000);  // Its neighbour gives up waiting by itself.
  }
  CHECK(!fdsm_barrier(dsm) && !fdsm_counter(dsm, "turns", &after));
  if (rank == 0) printf("%lu\n", after - before);
  return fdsm_detach(dsm);
}
"""


class SharedNodes(HostsTest):
    shared = True

    def setUp(self) -> None:
        super().setUp()
        self.enterContext(mock.patch.dict(os.environ, FDSM_NODES="shared"))
        self.have_sockets(1)

    def have_sockets(self, count: int) -> None:
        """Processor I is on socket I modulo `count`."""
        each = -(-(max(os.sched_getaffinity(0)) + 1) // count)
        os.environ["HWLOC_SYNTHETIC"] = f"pack:{count} pu:{each}(indexes={each}*{count}:1*{each})"

    def nodes(self, ranks: int) -> list[int]:
        return [int(node_of_rank(self.dir, rank).removeprefix("node-")) for rank in range(ranks)]

    def test_a_lost_nodes_ranks_move_together(self) -> None:
        job = self.start_stepper(6, "--no-node-restart")
        self.assertEqual(self.nodes(6), [0] * 6)
        os.kill(rank_pid(self.dir, 3), signal.SIGKILL)
        self.await_restart(job)
        os.kill(node_pid(self.dir, 0), signal.SIGKILL)
        self.await_restart(job)
        self.assertEqual(self.nodes(6), [1] * 6)
        self.finish(job)

    def test_each_socket_has_a_node_that_stays_there(self) -> None:
        self.have_sockets(2)
        sockets = [{core for core in os.sched_getaffinity(0) if core % 2 == socket} for socket in (0, 1)]
        if len(sockets[0]) != len(sockets[1]):
            self.skipTest("it needs as many even processors as odd ones")
        job = self.start_stepper(4)
        self.assertEqual(self.nodes(4), [0, 0, 1, 1])
        for rank in range(4):
            self.assertLessEqual(os.sched_getaffinity(rank_pid(self.dir, rank)), sockets[rank // 2])
        self.assertEqual([os.sched_getaffinity(node_pid(self.dir, node)) for node in (0, 1)], sockets)
        self.finish(job)

    def test_a_lost_hosts_ranks_move_to_the_spare_host(self) -> None:
        self.list_hosts(5, slots=2)
        jobs = [self.launch(host, 8) for host in range(5)]
        jobs[0].await_line("passed")
        self.assertEqual(self.nodes(8), [0, 0, 2, 2, 4, 4, 6, 6])
        jobs.pop(1).process.kill()
        self.await_restart(jobs[0])
        self.assertEqual(self.nodes(8), [0, 0, 8, 8, 4, 4, 6, 6])
        self.finish(*jobs)

    def test_waits_within_a_node_pass_it_by(self) -> None:
        rounds, program = 20000, c_program(self.folder, RING)
        for restores in [], ["restores"]:
            with self.subTest(restores):
                turns = int(run(*self.command(3, "-q", "--fresh"), program, rounds, *restores))
                self.assertLess(turns, rounds / 5)

    def test_an_unknown_choice_is_refused(self) -> None:
        os.environ["FDSM_NODES"] = "yes"
        self.assert_fails(1, "choose shared or separate", *self.command(1), "true")
