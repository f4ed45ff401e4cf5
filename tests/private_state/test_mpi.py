"""`fdsm join --launcher` starts an MPI program again, and the Fortran example survives that."""

import os
import signal
import sys
import unittest

from user import BUILD, FDSM, SOURCE, Background, attempt, cluster, run

sys.path.append(str(SOURCE / "tests" / "launch"))
from jobs import STEPPER, HostsTest, eventually, node_pid, steps  # noqa: E402

MPIRUN = f"{os.environ['MPIEXEC']} --allow-run-as-root --oversubscribe --bind-to none"
MPIRUN += " --mca btl self,vader --mca mpi_yield_when_idle 1 -n 2"
AGAIN = "the job is started again"
# Starts a rank on each of the first two hosts. It drops their status, and hangs at the second loss.
LAUNCHER = """
import os, subprocess, sys, time
hosts, *command = sys.argv[1:]
print("launching on", hosts, flush=True)
ranks = []
for rank, host in enumerate(hosts.split(",")[:2]):
    place = {"PMI_RANK": str(rank), "PMI_SIZE": "2", "FDSM_LAUNCH": str(os.getpid())}
    own = [word.replace("host-0", f"host-{int(host[-1]) - 1}") for word in command]
    ranks.append(subprocess.Popen(own, env=os.environ | place))
if any([rank.wait() for rank in ranks]) and hosts.count(",") == 3:
    time.sleep(1000)
"""


class Relaunch(HostsTest):
    def join(self, *options):
        return FDSM, "join", "--dir", self.dir, "--launcher", MPIRUN, *options, "--"

    def test_a_rank_that_waits_in_a_step_lets_its_buffered_send_go_on(self):
        in_pieces = os.environ | {"OMPI_MCA_btl_vader_single_copy_mechanism": "none"}
        with cluster(self.dir, 5, "80M"):
            run(*self.join("--fresh"), BUILD / "bin/test-buffered-send", env=in_pieces)

    def test_the_example_loses_two_nodes_and_writes_the_log_of_the_unprotected_program(self):
        added = (SOURCE / "examples/mpi_shallow.f90").read_text().count("! added\n")
        self.assertLess(added, 10)
        log, plain = self.folder / "log", self.folder / "plain"
        run(*MPIRUN.split(), BUILD / "bin/example-unprotected-shallow", 10000, plain, 64)
        example = BUILD / "bin/example-mpi-shallow", 10000, log, 64
        with cluster(self.dir, 5), Background(*self.join("--fresh", "--max-lost", "200ms"), *example) as job:
            for node in 0, 1:
                lines = 10 + 20 * node
                eventually(lambda: log.exists() and log.read_text().count("\n") > lines, "it had got on")
                os.kill(node_pid(self.dir, node), signal.SIGKILL)
                job.await_line("resuming from")
            status, output = job.finish()
        self.assertEqual((status, output.count(AGAIN)), (0, 2), output)
        self.assertGreater(steps("resuming from the checkpoint of step", output)[-1], 0)
        self.assertEqual(log.read_text(), plain.read_text())

    def test_a_failure_a_stop_and_a_signal_end_it_and_so_do_kills_that_get_nowhere(self):
        self.enterContext(cluster(self.dir, 5))
        status, output = attempt(*self.join(), "sh", "-c", "exit 7")
        self.assertEqual((status, output.count(AGAIN)), (7, 0), output)
        status, output = attempt(*self.join("--fresh", "--max-restarts", 1), "sh", "-c", "kill -9 $$")
        self.assertEqual((status, output.count(AGAIN)), (137, 1), output)
        for number, wanted in (signal.SIGUSR1, 75), (signal.SIGTERM, 143):
            with Background(*self.join("--fresh", "--stop-on=USR1"), STEPPER, self.stop_file) as job:
                job.await_line("passed")
                job.process.send_signal(number)
                status, output = job.finish()
            self.assertEqual((status, output.count(AGAIN)), (wanted, 0), output)
        eventually(lambda: len(self.survivors()) == 5, "only the nodes were left")

    def test_a_program_that_cannot_be_started_is_not_tried_again(self):
        self.enterContext(cluster(self.dir, 5))
        for launcher, program in (MPIRUN, "./missing"), (f"{MPIRUN} ./missing", "true"):
            status, output = attempt(FDSM, "join", "--dir", self.dir, "--launcher", launcher, "--", program)
            self.assertEqual((status != 0, "missing" in output, output.count(AGAIN)), (True, True, 0), output)

    def test_mpirun_takes_the_hosts_of_a_cluster_on_one_machine(self):
        launcher = f"{MPIRUN} --mca plm_rsh_agent false --host $FDSM_HOSTS"
        self.stop_file.touch()
        with cluster(self.dir, 5):
            command = FDSM, "join", "--dir", self.dir, "--launcher", launcher, "--"
            status, output = attempt(*command, STEPPER, self.stop_file)
        self.assertEqual(status, 0, output)

    def test_a_launcher_that_hangs_is_ended_and_the_next_is_told_which_hosts_are_left(self):
        self.list_hosts(5)
        self.bring_up(5)
        (self.folder / "launcher.py").write_text(LAUNCHER)
        launcher = f"{sys.executable} {self.folder}/launcher.py $FDSM_HOSTS"
        command = FDSM, "join", "--dir", self.dir_of(0), "--launcher", launcher, "--"
        job = self.enterContext(Background(*command, STEPPER, self.stop_file))
        job.await_line("passed")
        os.kill(node_pid(self.dir_of(1), 1), signal.SIGKILL)
        job.await_line("launching on " + ",".join(f"{self.prefix}{host}" for host in (1, 3, 4, 5)))
        self.await_restart(job)
        os.kill(node_pid(self.dir_of(0), 0), signal.SIGKILL)
        self.await_restart(job)
        self.finish(job)
        eventually(lambda: len(self.survivors()) == 4, "only the nodes were left")


if __name__ == "__main__":
    unittest.main()
