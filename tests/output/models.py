"""Builds and runs the small models of this suite."""

import sys
import textwrap

from user import BUILD, FDSM, SOURCE, attempt, cluster, run

sys.path.append(str(SOURCE / "tests" / "launch"))
from jobs import HostsTest, JobTest  # noqa: E402, F401

HERE = SOURCE / "tests" / "output"
PYTHON_HEAD = """
import fdsm, os, sys
block = fdsm.attach()
def die_once():
    if block.rank == 0 and not os.path.exists("died"):
        open("died", "w").close()
        os.kill(os.getpid(), 9)
    block.barrier()
def append(name, text):
    with open(name, "a") as file:
        file.write(text)
def count_to_six(step, write):
    for step in range(step + 1, 7):
        write(str(step))
        if step == 3:
            die_once()
        if step % 2 == 0:
            block.checkpoint(step)
"""


def python(code):
    return sys.executable, "-c", PYTHON_HEAD + textwrap.dedent(code)


def flags_of(package):
    return run("pkg-config", "--cflags", "--libs", package).split()


class ModelTest(JobTest):
    def build(self, name, source, *flags):
        """Returns its command. C and C++ get model.h."""
        path = self.folder / name
        path.write_text(textwrap.dedent(source))
        compiler = {".c": "cc", ".cpp": "c++", ".f90": "gfortran"}[path.suffix]
        if compiler == "gfortran":
            own = [f"-I{next(BUILD.rglob('fdsm.mod')).parent}", next(BUILD.rglob("libfdsm_fortran.a"))]
        else:
            own = ["-include", HERE / "model.h", *["-std=c++20"] * (compiler == "c++")]
        library = f"-I{SOURCE}/include", f"-L{BUILD}/lib", f"-Wl,-rpath,{BUILD}/lib", "-lfdsm"
        run(compiler, path, "-o", path.stem, *flags, *own, *library, cwd=self.folder)
        return (f"./{path.stem}",)

    def launcher(self, *options, ranks=1, folder="c"):
        return FDSM, "run", "-n", ranks, "--size", "16M", "--dir", folder, *options, "--"

    def job(self, command, *options, status=0, **where):
        ended, output = attempt(*self.launcher(*options, **where), *command, cwd=self.folder)
        self.assertEqual(ended, status, output)
        return output

    def mpi_job(self, command):
        mpirun = "mpirun --allow-run-as-root --oversubscribe --bind-to none --mca btl self,vader -n 2"
        with cluster(self.folder / "c", 5):
            return run(FDSM, "join", "--dir", "c", "--launcher", mpirun, "--", *command, cwd=self.folder)

    def text(self, name="log"):
        return (self.folder / name).read_text()

    def remove(self, *names):
        for name in names:
            (self.folder / name).unlink(missing_ok=True)
