"""`fdsm run` on one machine, when ranks and nodes are killed or paused."""

import contextlib
import fcntl
import os
import shutil
import signal
import sys
import time
import unittest
from pathlib import Path

from jobs import STEPPER, JobTest, await_death, eventually, node_of_rank, node_pid, rank_pid, steps
from user import Background, attempt, run

# It reads a page before its restore. In its first run, its ranks then pass that page round for ever.
EARLY_READER = """
import fdsm
block = fdsm.attach()
cells = block.array("cells", (5,))
cells.sum()
if step := block.restore():
    block.rank == 0 and print("begins at step", step)
else:
    block.checkpoint(10)
while not step:
    cells[block.rank] += 1
    block.barrier()
    if cells[block.rank] == 20:
        print("passed 10", flush=True)
"""

# It fails while the launcher cannot yet know that its node is lost.
FAILS_WITH_ITS_NODE = """
import fdsm, os, signal, sys
block = fdsm.attach()
if step := block.restore():
    print("begins at step", step, flush=True)
    sys.exit(4)
block.checkpoint(10)
os.kill(int(open(sys.argv[1]).read()), signal.SIGSTOP)
print("failing", flush=True)
os._exit(3)
"""

FAILS_ONCE = """
import fdsm, os, sys, time
block = fdsm.attach()
if sys.argv[2] == "restores":
    block.restore()
block.barrier()
if os.path.exists(sys.argv[1]):
    sys.exit()
block.barrier()
if block.rank == 0:
    print("working", flush=True)
while block.rank != 0 or not os.path.exists(sys.argv[1]):
    time.sleep(0.01)
os._exit(3)
"""


class Blame(JobTest):
    def fail_beside_a_node(self, fault: signal.Signals, kind: str) -> tuple[int, str]:
        """Rank 0 fails, and rank 1's node gets the signal before the launcher can act."""
        with Background(*self.command(3), sys.executable, "-c", FAILS_ONCE, self.stop_file, kind) as job:
            job.await_line("working")
            rank, node = rank_pid(self.dir, 0), node_pid(self.dir, 1)
            job.process.send_signal(signal.SIGSTOP)
            os.waitpid(job.process.pid, os.WUNTRACED)
            self.stop_file.touch()
            await_death(rank)
            os.kill(node, fault)
            if fault == signal.SIGKILL:
                await_death(node)
            job.process.send_signal(signal.SIGCONT)
            time.sleep(3 if fault == signal.SIGSTOP else 0)
            with contextlib.suppress(ProcessLookupError):
                os.kill(node, signal.SIGCONT)
            status, output = job.finish()
        self.assertIn("rank 0 exited with status 3", output)
        return status, output

    def test_a_failure_ends_the_job_although_the_node_of_another_rank_is_paused(self) -> None:
        status, output = self.fail_beside_a_node(signal.SIGSTOP, "restores")
        self.assertEqual(status, 3, output)

    def test_a_job_that_cannot_restart_has_the_status_of_a_failure_beside_a_lost_node(self) -> None:
        status, output = self.fail_beside_a_node(signal.SIGKILL, "plain")
        self.assertEqual(status, 3, output)

    def test_one_that_can_is_restarted_and_names_the_failure(self) -> None:
        status, output = self.fail_beside_a_node(signal.SIGKILL, "restores")
        self.assertEqual((status, "1 restart" in output), (0, True), output)

    def test_a_rank_is_blamed_for_its_status_only_if_its_node_still_answers(self) -> None:
        program = sys.executable, "-c", FAILS_WITH_ITS_NODE, self.dir / "node-0" / "pid"
        with Background(*self.command(1), *program) as job:
            job.await_line("failing")
            node = node_pid(self.dir, 0)
            time.sleep(1)  # Longer than the launcher waits for other casualties.
            with contextlib.suppress(ProcessLookupError):
                os.kill(node, signal.SIGKILL)
            status, output = job.finish()
        self.assertEqual((status, output.count("begins at step 10")), (4, 1), output)


class Stalls(JobTest):
    def test_saving_the_restored_step_again_should_be_no_progress(self) -> None:
        code = "import fdsm, os; block = fdsm.attach(); block.checkpoint(block.restore())\n"
        code += "log = open('starts', 'ab', 0); log.write(b'.'); log.tell() > 2 or os.kill(os.getpid(), 9)"
        attempt(*self.command(1, "--max-restarts", 1), sys.executable, "-c", code, cwd=self.folder)
        self.assertEqual((self.folder / "starts").stat().st_size, 2)

    def starts(self, before: str, between: str) -> int:
        """Of a job that saves step 0 twice in each attempt, and is killed in its first four."""
        code = f"import fdsm, numpy, os; block = fdsm.attach(); {before}; block.restore()\n"
        code += f"{between}\nblock.checkpoint(0); block.checkpoint(0); log = open('starts', 'ab', 0)\n"
        code += "block.rank != 0 or (log.write(b'.') and log.tell() > 4) or os.kill(os.getpid(), 9)\n"
        code += "block.barrier()"
        attempt(*self.command(7, "--max-restarts", 1), sys.executable, "-c", code, cwd=self.folder)
        return (self.folder / "starts").stat().st_size

    def test_nor_is_it_with_stores_of_the_same_bytes(self) -> None:
        self.assertEqual(self.starts("pass", "block.map()[4096 * block.rank] = 1"), 2)

    def test_nor_is_it_with_protected_variables(self) -> None:
        protects = "own = numpy.ones(9); block.protect('own', own)"
        self.assertEqual(self.starts(protects, "block.map()[4096 * block.rank] = 1"), 2)

    def test_nor_with_one_that_is_protected_after_the_restore(self) -> None:
        self.assertEqual(self.starts("pass", "block.protect('own', own := numpy.ones(9))"), 2)

    def test_new_values_of_a_variable_under_the_same_number_are_progress(self) -> None:
        self.assertEqual(self.starts("own = numpy.ones(9); block.protect('own', own)", "own += 1"), 5)

    def test_so_is_one_checkpoint_of_new_bytes_beside_a_variable(self) -> None:
        code = "import fdsm, numpy, os; block = fdsm.attach(); block.protect('own', own := numpy.ones(1))\n"
        code += "block.restore(); cells = block.map(); at = 4096 * block.rank; cells[at] += 1\n"
        code += "block.checkpoint(7); block.barrier()\n"
        code += "cells[at] > 5 or block.rank == 0 or os.kill(os.getpid(), 9); block.barrier()"
        status, output = attempt(*self.command(2, "--max-restarts", 2), sys.executable, "-c", code)
        self.assertEqual((status, "5 restarts" in output), (0, True), output)

    def test_new_work_of_one_rank_under_the_same_number_is_progress(self) -> None:
        self.assertEqual(self.starts("pass", "if block.rank == 6: block.map()[0] += 1"), 5)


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

    def test_the_launcher_makes_no_restart_of_a_node_wait_out_a_lease(self) -> None:
        """A node's next start skips the lease once it can lock the file that its programs were given."""
        job = self.start_stepper(5)
        token = (self.dir / "node-0" / "incarnation").resolve()

        def stopped_between_looks() -> bool:
            job.process.send_signal(signal.SIGSTOP)
            os.waitpid(job.process.pid, os.WUNTRACED)
            held = [link for link in Path(f"/proc/{job.process.pid}/fd").iterdir() if link.resolve() == token]
            if held:
                job.process.send_signal(signal.SIGCONT)
            return not held

        time.sleep(3)  # The launcher looks at the cluster through node 0, once a second.
        eventually(stopped_between_looks, "the launcher had let go of node 0")
        with token.open() as last_start:
            os.kill(node_pid(self.dir, 0), signal.SIGKILL)
            fcntl.flock(last_start, fcntl.LOCK_EX)
        job.process.send_signal(signal.SIGCONT)
        self.await_restart(job)
        self.finish(job)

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

    def test_a_program_that_uses_the_block_before_it_restores_survives_too(self) -> None:
        command = *self.command(5, "--continue"), STEPPER, self.stop_file, "early"
        with Background(*command) as job:
            for node in 1, 3:
                for _ in range(10):
                    job.await_line("passed")
                os.kill(node_pid(self.dir, node), signal.SIGKILL)
                self.await_restart(job)
            for _ in range(10):
                job.await_line("passed")
            job.process.kill()
            passed = max(steps("passed", job.finish()[1]))
        eventually(lambda: not self.survivors(), "the nodes had gone")
        with Background(*command) as job:
            self.assertGreaterEqual(steps("begins", self.finish(job))[0], passed)

    def test_a_job_with_other_arguments_may_use_the_block_before_it_restores(self) -> None:
        job = self.start_stepper(5)
        job.await_line("passed 10")
        job.process.kill()
        eventually(lambda: not self.survivors(), "the nodes had gone")
        with Background(*self.command(5, "--resume"), STEPPER, self.stop_file, "early") as job:
            self.assertGreaterEqual(steps("begins", self.finish(job))[0], 10)

    def test_another_program_gets_every_page_of_a_job_that_was_killed(self) -> None:
        job = self.start_stepper(5)
        job.await_line("passed 10")
        job.process.kill()
        eventually(lambda: not self.survivors(), "the nodes had gone")
        for option in "--resume", "--accept-loss":
            self.assertGreaterEqual(int(run(*self.command(1, option, "-q"), STEPPER, "peek").split()[-1]), 10)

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

    def test_a_rank_that_is_between_two_programs_is_lost_with_its_node(self) -> None:
        with Background(*self.command(1), "sh", "-c", "echo ready; sleep 20; echo second") as job:
            job.await_line("ready")
            os.kill(node_pid(self.dir, 0), signal.SIGKILL)
            status, output = job.finish()
        self.assertEqual(status, 137, output)
        self.assertNotIn("second", output)


class EarlyReaders(JobTest):
    def kill_job(self, *program) -> None:
        with Background(*self.command(5), *program) as job:
            job.await_line("passed 10")
            job.process.kill()
        eventually(lambda: not self.survivors(), "the nodes had gone")

    def test_the_same_command_on_fewer_ranks_goes_on(self) -> None:
        program = sys.executable, "-c", EARLY_READER
        self.kill_job(*program)
        self.assertGreaterEqual(steps("begins", run(*self.command(2, "--resume"), *program))[0], 10)

    def test_so_does_another_program_that_restores(self) -> None:
        self.kill_job(sys.executable, "-c", EARLY_READER)
        model = self.folder / "model.py"
        model.write_text(EARLY_READER)
        output = run(*self.command(2, "--resume"), sys.executable, model)
        self.assertGreaterEqual(steps("begins", output)[0], 10)


if __name__ == "__main__":
    unittest.main()
