"""Ranks whose strips are pushed load the latest stores, however they break their pattern and whatever fails.

Seven ranks run on five nodes, so some share one. wayward.cpp checks every word.
"""

import os
import re
import signal
import time

from user import BUILD, FDSM, Background, UserTest, cluster, socket_of

WAYWARD = BUILD / "bin" / "test-wayward"
RANKS = 7


class Barriers(UserTest):
    meets_by = "barriers"

    def setUp(self):
        super().setUp()
        self.dir = self.enterContext(cluster(self.folder / "cluster", nodes=5))
        command = FDSM, "run", "-n", RANKS, "--dir", self.dir
        self.job = self.enterContext(Background(*command, "--", WAYWARD, self.meets_by, self.folder / "stop"))
        self.go_on(2)
        self.assertRegex(self.job.output, r"[1-9]\d{3,} imported")

    def go_on(self, reports):
        for _ in range(reports):
            self.job.await_line("is over")

    def starts_of(self, rank):
        return [int(pid) for pid in re.findall(rf"rank {rank} is process (\d+)", self.job.output)]

    def node(self, number):
        return int((self.dir / f"node-{number}" / "pid").read_text())

    def finish(self):
        (self.folder / "stop").touch()
        status, output = self.job.finish()
        self.assertNotIn("WRONG", output)
        self.assertEqual(status, 0, output)

    def test_monitors_and_syncs_see_no_stale_word_and_the_pushes_go_on(self):
        monitors = [self.enterContext(Background(WAYWARD, "monitor", socket_of(self.dir, node), RANKS))
                    for node in (0, 3)]
        for monitor in monitors:
            monitor.await_line("has looked")
        self.go_on(8)
        for monitor in monitors:
            monitor.process.terminate()
            status, output = monitor.finish()
            self.assertEqual(status, -signal.SIGTERM, output)
        counts = re.findall(r"(\d+) pages pushed, (\d+) imported", self.job.output)
        *_, before, _, after = (int(pushed) + int(imported) for pushed, imported in counts)
        self.assertGreater(after, before)
        self.finish()
        self.assertEqual(len(self.starts_of(0)), 1, self.job.output)

    def test_ranks_and_nodes_that_pause_in_mid_beat_load_no_stale_word(self):
        for turn in range(8):
            pid = self.node(turn % 5) if turn % 2 else self.starts_of(turn % RANKS)[-1]
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.05)
            os.kill(pid, signal.SIGCONT)
            self.go_on(1)
        self.finish()

    def test_a_job_goes_on_from_its_checkpoint_after_a_rank_and_a_node_are_killed(self):
        for victim in (lambda: self.starts_of(2)[-1], lambda: self.node(1)):
            self.go_on(3)
            os.kill(victim(), signal.SIGKILL)
            self.job.await_line("rank 0 is process")
        self.go_on(4)
        self.finish()


class Waits(Barriers):
    meets_by = "waits"
