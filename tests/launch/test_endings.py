"""However a job ends, its ranks get their time, their stores are saved, and status 0 is on record."""

import os
import signal
import sys
import unittest

from jobs import STEPPER, HostsTest, node_pid, steps
from user import FDSM, Background, run

STORES_AND_LEAVES = """
import fdsm, numpy, os, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
cells = fdsm.attach().array("cells", 6_000_000)
values = 1 + numpy.random.rand(6_000_000)
cells[:] = -1
print("ready", flush=True)
if sys.argv[1] == "0":
    signal.sigwait([signal.SIGTERM])
cells[:] = values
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
            command = FDSM, "run", "-n", 1, "--size", "64M", "--dir", self.folder / str(status)
            with Background(*command, "--", *python(STORES_AND_LEAVES, status)) as job:
                job.await_line("ready")
                if status == 0:
                    job.process.terminate()
                self.assertEqual(job.finish()[0], status or 143, job.output)
            check = "import fdsm; print('stored', (fdsm.attach().array('cells', 6_000_000) > 0).sum())"
            self.assertIn("stored 6000000", run(*command, "--resume", "--", *python(check)))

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

    def test_nodes_stay_for_it_when_every_process_is_told_to_stop(self) -> None:
        with Background(*self.command(2), *python(CHECKPOINTS_WHEN_TOLD)) as job:
            job.await_line("ready")
            others = set(self.survivors()) - {job.process.pid}
            for pid in job.process.pid, *others:
                os.kill(pid, signal.SIGTERM)
            status, output = job.finish()
        self.assertEqual((status, output.count("saved")), (143, 2), output)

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
