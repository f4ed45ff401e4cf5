"""Ranks that make different collective calls, and processes that only call themselves ranks."""

import os
import sys
import unittest

from user import FDSM, UserTest, attempt, cluster, socket_of


class Mistakes(UserTest):
    tuning = ()

    def job(self, ranks, code):
        """On five nodes, so that with ten ranks, 0 and 1 share one."""
        program = "import fdsm, os\nblock = fdsm.attach()\nrank = block.rank\nblock.restore()\n" + code
        options = ["-n", ranks, "--nodes", 5, "--size", "4M", "--dir", self.folder / "job", "--fresh"]
        options += self.tuning
        return attempt(FDSM, "run", *options, "--", sys.executable, "-uc", program + "\nprint('returned')")

    def assert_ends(self, ranks, code, words):
        status, output = self.job(ranks, code)
        self.assertEqual(status, 1, output)
        self.assertIn(words, output)
        self.assertNotIn("returned", output)

    def test_a_checkpoint_against_a_barrier(self):
        for ranks in 2, 10:
            self.assert_ends(
                ranks,
                "block.barrier() if rank == 1 else block.checkpoint(1)",
                "rank 0 called fdsm_checkpoint(step 1) where rank 1 called fdsm_barrier",
            )

    def test_checkpoints_of_different_steps_keep_neither(self):
        self.assert_ends(
            3,
            "block.checkpoint(5); block.checkpoint(7 if rank == 2 else 6)",
            "rank 0 called fdsm_checkpoint(step 6) where rank 2 called fdsm_checkpoint(step 7)",
        )
        resume = ["-n", 1, "--dir", self.folder / "job", "--resume", "--", sys.executable, "-c"]
        _, output = attempt(FDSM, "run", *resume, "import fdsm; print('restored', fdsm.attach().restore())")
        self.assertIn("restored 5", output)

    def test_a_restore_against_a_checkpoint(self):
        self.assert_ends(
            2,
            "block.restore() if rank == 1 else block.checkpoint(0)",
            "rank 0 called fdsm_checkpoint(step 0) where rank 1 called fdsm_restore",
        )

    def test_reductions_and_broadcasts_that_differ(self):
        for code, words in {
            "block.allreduce(1.0 if rank else 1)": "int64) where rank 1 called fdsm_allreduce(sum of 1 f",
            "block.allreduce(1, 'max' if rank else 'min')": "rank 1 called fdsm_allreduce(max of 1 int64)",
            "block.broadcast(bytearray(3), rank)": "where rank 1 called fdsm_broadcast(3 bytes from rank 1)",
            "block.broadcast(bytearray(500_000 + rank))": "where rank 1 called fdsm_broadcast(500001 bytes",
        }.items():
            self.assert_ends(2, code, words)

    def test_ranks_that_have_come_to_meet_among_themselves_are_refused_too(self):
        loops = "for _ in range(300):\n block.barrier()\n"
        loops += " block.allreduce(1, 'min'); block.allreduce(1, 'max')\n"
        for code, words in {
            "block.allreduce(1, 'max' if rank else 'min')": "rank 1 called fdsm_allreduce(max of 1 int64)",
            "block.barrier() if rank else block.checkpoint(1)": "where rank 1 called fdsm_barrier",
            "block.barrier() if rank else exit()": "rank 0 exited with status 0, but rank 1 waits",
        }.items():
            self.assert_ends(2, loops + code, words)

    def test_no_barrier_passes_while_another_call_is_unfinished(self):
        code = """if True:
            for at in range(300):
                if at == 299 and rank == 0:
                    block.set_timeout(0.5)
                    try:
                        block.step(1)
                    except fdsm.Unknown:
                        open(LATE, "w").close()
                while at == 299 and not os.path.exists(LATE):
                    pass
                block.barrier()"""
        self.assert_ends(2, code.replace("LATE", repr(str(self.folder / "late"))), "(step 1) timed out")

    def test_a_rank_that_is_set_by_hand_is_refused(self):
        with cluster(self.folder / "up", 5) as folder:
            socket = str(socket_of(folder))
            for attach in "fdsm.attach()", f"fdsm.attach({socket!r})":
                env = os.environ | {"FDSM_SOCKET": socket, "FDSM_RANK": "1", "FDSM_RANKS": "4"}
                status, output = attempt(sys.executable, "-c", f"import fdsm; {attach}.barrier()", env=env)
                self.assertEqual(status, 1, output)
                self.assertIn("is no rank of a job", output)

    def test_a_rank_cannot_change_the_size_of_its_job(self):
        self.assert_ends(2, "os.environ['FDSM_RANKS'] = '3'; fdsm.attach()", "this job has 2 ranks")


if __name__ == "__main__":
    unittest.main()
