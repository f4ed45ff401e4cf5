"""Small models give the bits of their unprotected builds, through kills and clean stops. See ROUNDS."""

import os
import random
import re
import signal
import sys
import time
import unittest
from pathlib import Path

from scripts import ScriptTest
from jobs import environment_of, node_pid
from user import BUILD, FDSM, Background, attempt, cluster, run


class ModelTest(ScriptTest):
    def kill(self, rank, its_node):
        for pid in self.survivors():
            try:
                environment = environment_of(pid)
            except OSError:
                continue
            if environment.get("FDSM_RANK") == str(rank):
                node = Path(environment["FDSM_SOCKET"]).parent.name.removeprefix("node-")
                return os.kill(node_pid(self.dir, node) if its_node else pid, signal.SIGKILL)
        self.fail(f"rank {rank} does not run")

    def compare(self, launcher, protected, unprotected):
        command = *launcher, "--continue", "--max-lost", "100ms", "--", *protected(10**9, self.stop_file)
        for number in range(int(os.environ.get("ROUNDS", 1))):
            with Background(*command) as job:
                job.await_line("went on")
                time.sleep(random.random() / 5)  # To vary the moment.
                self.kill(random.randrange(2), its_node=number % 2)
                job.await_line("resuming from" if "join" in launcher else "restart")
                job.await_line("went on")
                run(FDSM, "stop", "--dir", self.dir)
                status, output = job.finish()
            self.assertEqual(status, 75, output)
        with Background(*command) as job:
            job.await_line("went on")
            self.stop_file.touch()
            status, output = job.finish()
        self.assertEqual(status, 0, output)
        ((steps, bits),) = set(re.findall(r"result (\d+) +(.*)", output))
        self.assertIn(bits, run(*unprotected, steps, "no file"))

    def in_a_run(self, protected, unprotected):
        self.compare(self.command(2)[:-1], lambda *arguments: (*protected, *arguments), unprotected)


class Python(ModelTest):
    def test_swapped_arrays(self):
        program = sys.executable, Path(__file__).parent / "models" / "waves.py"
        self.in_a_run(program, program)


class Fortran(ModelTest):
    def test_allocatables(self):
        self.in_a_run([BUILD / "bin/test-allocatables"], [BUILD / "bin/test-allocatables-unprotected"])


class OneSided(ModelTest):
    def with_mpi(self, *late):
        from test_mpi import MPIRUN

        with cluster(self.dir, 5):
            self.compare(
                (FDSM, "join", "--dir", self.dir, "--launcher", MPIRUN),
                lambda *arguments: (BUILD / "bin/test-one_sided", *arguments, *late),
                (*MPIRUN.split(), BUILD / "bin/test-one_sided-unprotected"),
            )

    def test_a_window_that_is_protected_before_the_restore(self):
        self.with_mpi()

    def test_one_that_is_protected_between_two_restores(self):
        self.with_mpi("late")

    def test_one_that_is_protected_after_the_only_restore_is_refused_in_the_first_run(self):
        from test_mpi import MPIRUN

        with cluster(self.dir, 5):
            program = BUILD / "bin/test-one_sided", 9, self.stop_file, "late", "once"
            status, output = attempt(FDSM, "join", "--dir", self.dir, "--launcher", MPIRUN, "--", *program)
        self.assertNotEqual(status, 0, output)
        self.assertIn("other ranks may reach variable 'height'", output)
        self.assertNotIn("result", output)


if __name__ == "__main__":
    unittest.main()
