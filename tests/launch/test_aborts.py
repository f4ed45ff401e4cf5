"""MPI_Abort is the program's own failure, whatever status its launcher then gives."""

import os

from c_program import c_program
from jobs import JobTest
from newest_tools import newest
from user import FDSM, attempt, cluster

# Its arguments are the code, and whether it aborts before it attaches. With "kill", it dies once instead.
PROGRAM = r"""
#include <mpi.h>
int main(int count, char** words) {
  int rank;
  fdsm_t* dsm;
  uint64_t step;
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (*words[2] != 'e') CHECK(!fdsm_attach(0, &dsm) && !fdsm_restore(dsm, &step) && !fdsm_checkpoint(dsm, 1));
  if (rank == 1 && *words[2] == 'k' && step == 0) raise(SIGKILL);
  if (rank == 1) CHECK(fclose(fopen("aborted", "w")) == 0), MPI_Abort(MPI_COMM_WORLD, atoi(words[1]));
  MPI_Barrier(MPI_COMM_WORLD);
}
"""


class OpenMpi(JobTest):
    def build(self):
        options = "--allow-run-as-root --oversubscribe --bind-to none --mca btl self,vader"
        return c_program(self.folder, PROGRAM, compiler="mpicc"), f"{os.environ['MPIEXEC']} {options}"

    def test_no_abort_is_launched_again_but_a_kill_is(self):
        program, launcher = self.build()
        self.enterContext(cluster(self.dir, 5))
        options = "--dir", self.dir, "--fresh", "--max-restarts", 1, "--launcher", f"{launcher} -n 2"
        cases = (0, "late"), (9, "late"), (137, "late"), (-1, "late"), (137, "early"), (0, "early")
        for code, when in *cases, (0, "kill"):
            with self.subTest(code=code, when=when):
                status, output = attempt(FDSM, "join", *options, "--", program, code, when, cwd=self.folder)
                (self.folder / "aborted").unlink()
                self.assertEqual((status != 0, output.count("started again")), (True, when == "kill"), output)


class Mpich(OpenMpi):
    def build(self):
        mpi = newest("mpich5")
        options = f"-I{mpi}/include", f"-L{mpi}/lib", f"-Wl,-rpath,{mpi}/lib,--allow-shlib-undefined", "-lmpi"
        launcher = f"{mpi}/bin/mpiexec -launcher fork -localhost 127.0.0.1"
        return c_program(self.folder, PROGRAM, *options), launcher
