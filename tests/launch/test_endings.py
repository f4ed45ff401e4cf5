"""However a job ends, its ranks get their time, their stores are saved, and status 0 is on record."""

import os
import signal
import sys
import unittest

from jobs import STEPPER, HostsTest, node_pid, steps
from user import FDSM, Background, run

STORES_AND_LEAVES = """
import fdsm, os, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
cells = fdsm.attach().array("cells", 1_500_000)
print("ready", flush=True)
if sys.argv[1] == "0":
    signal.sigwait([signal.SIGTERM])
cells[:] = 7
os._exit(int(sys.argv[1]))
"""

CHECKPOINTS_WHEN_TOLD = """
import fdsm, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
block = fdsm.attach()
block.restore()
cells = block.array("cells", (block.ranks, 200_000))
block.barrier()
print("ready", flush=True)
signal.sigwait([signal.SIGTERM])
time.sleep(1)
cells[block.rank] = 7
block.checkpoint(1)
print("saved", flush=True)
"""


def python(code, *arguments):
    # NumPy's threads would take the signal.
    return "env", "OPENBLAS_NUM_THREADS=1", sys.executable, "-c", code, *arguments


class Endings(HostsTest):
    def test_the_stores_of_a_rank_that_has_exited_outlast_a_job_that_is_stopped_or_fails(self) -> None:
        for status in 0, 3:
            with Background(*self.command(1, "--fresh"), *python(STORES_AND_LEAVES, status)) as job:
                job.await_line("ready")
                if status == 0:
                    job.process.terminate()
                self.assertEqual(job.finish()[0], status or 143, job.output)
            check = "import fdsm; print('stored', (fdsm.attach().array('cells', 1_500_000) == 7).sum())"
            self.assertIn("stored 1500000", run(*self.command(1, "--resume"), *python(check)))

    def test_spares_stay_for_the_last_checkpoint(self) -> None:
        self.list_hosts(5)
        program = "--", *python(CHECKPOINTS_WHEN_TOLD)
        commands = [(FDSM, "run", "-n", 1, *self.where(host), *program) for host in range(5)]
        hosts = [self.enterContext(Background(*command)) for command in commands]
        hosts[0].await_line("ready")
        for host in reversed(hosts):
            host.process.terminate()
        self.assertEqual([host.finish()[0] for host in hosts], [143] * 5)
        self.assertIn("saved\n", hosts[0].output)

    def test_a_success_waits_for_the_record(self) -> None:
        os.mkfifo(self.stop_file)
        program = "sh", "-c", 'echo ready; read -r go <"$0"', self.stop_file
        with Background(*self.command(1, "--give-up-after", "8s"), *program) as job:
            job.await_line("ready")
            for node in 1, 2, 3:
                os.kill(node_pid(self.dir, node), signal.SIGSTOP)
            self.stop_file.write_text("go\n")
            status, output = job.finish()
        self.assertEqual(status, 1, output)
        self.assertIn("gave up", output)

    def test_the_users_signals_may_go_to_every_process(self) -> None:
        program = "sh", "-c", 'trap "" USR1 USR2; exec "$0" "$1"', STEPPER, self.stop_file
        command = self.command(2, "--durability", "memory", "--give-up-after", "20s")
        with Background(*command, *program) as job:
            job.await_line("passed")
            everyone = self.survivors()
            for pid in everyone:
                os.kill(pid, signal.SIGUSR1)
                os.kill(pid, signal.SIGUSR2)
            job.await_line(f"passed {steps('passed', job.output)[-1] + 50}")
            self.assertEqual(self.survivors(), everyone)
            self.assertIn("0 restarts", self.finish(job))


if __name__ == "__main__":
    unittest.main()
