"""`fdsm run` on one machine, when ranks and nodes are killed or paused."""

import os
import shutil
import signal
import unittest

from jobs import STEPPER, JobTest, node_of_rank, node_pid, rank_pid
from user import Background


class Restarts(JobTest):
    def test_each_killed_rank_sends_the_job_back_to_its_checkpoint(self) -> None:
        job = self.start_stepper(7, "--nodes", 5, "--max-restarts", 1)
        for rank in 0, 3, 6, 0:
            os.kill(rank_pid(self.dir, rank), signal.SIGKILL)
            self.await_restart(job)
        output = self.finish(job)
        self.assertIn("was killed by SIGKILL; the job goes back to the checkpoint of step", output)
        self.assertIn("4 restarts", output)

    def test_killed_nodes_are_started_again_even_without_their_disks(self) -> None:
        job = self.start_stepper(5)
        os.kill(node_pid(self.dir, 4), signal.SIGKILL)
        self.await_restart(job)
        self.assertEqual(node_of_rank(self.dir, 4), "node-4")
        doomed = node_pid(self.dir, 0)
        os.kill(doomed, signal.SIGSTOP)
        shutil.rmtree(self.dir / "node-0" / "data")
        os.kill(doomed, signal.SIGKILL)
        self.await_restart(job)
        self.assertIn("node 4 was killed by SIGKILL; starting it again", self.finish(job))

    def test_a_spare_and_then_a_survivor_take_over_from_nodes_that_stay_down(self) -> None:
        job = self.start_stepper(6, "--nodes", 7, "--no-node-restart")
        os.kill(node_pid(self.dir, 2), signal.SIGKILL)
        self.await_restart(job)
        self.assertEqual(node_of_rank(self.dir, 2), "node-6")
        os.kill(node_pid(self.dir, 6), signal.SIGKILL)
        self.await_restart(job)
        self.assertEqual(node_of_rank(self.dir, 2), "node-1")
        self.finish(job)

    def test_a_paused_node_loses_its_rank_and_gets_it_back(self) -> None:
        job = self.start_stepper(5)
        paused = node_pid(self.dir, 4)
        os.kill(paused, signal.SIGSTOP)
        self.await_restart(job)
        self.assertEqual(node_of_rank(self.dir, 4), "node-3")
        os.kill(paused, signal.SIGCONT)
        self.await_restart(job)
        self.assertEqual(node_of_rank(self.dir, 4), "node-4")
        self.finish(job)

    def test_a_job_that_never_restored_ends_with_an_error(self) -> None:
        with Background(*self.command(3), STEPPER, self.stop_file, "no-restore") as job:
            job.await_line("passed")
            os.kill(rank_pid(self.dir, 1), signal.SIGKILL)
            status, output = job.finish()
        self.assertEqual(status, 137, output)
        self.assertIn("never called fdsm_restore", output)

    def test_restarts_that_reach_no_checkpoint_end_the_job(self) -> None:
        script = 'if [ -e "$1.doomed" ]; then kill -KILL $$; fi; exec "$0" "$1"'
        with Background(*self.command(2), "sh", "-c", script, STEPPER, self.stop_file) as job:
            job.await_line("passed")
            self.stop_file.with_suffix(".doomed").touch()
            os.kill(rank_pid(self.dir, 1), signal.SIGKILL)
            status, output = job.finish()
        self.assertEqual(status, 137, output)
        self.assertIn("after 10 restarts in a row", output)


if __name__ == "__main__":
    unittest.main()
