"""Every example bears a restart from each of a few steps."""

import re
import sys

from rehearsals import MPIRUN, RUN, RehearsalTest
from user import BUILD, FDSM, SOURCE, run

BIN = BUILD / "bin"
TWO_RANKS = FDSM, "run", "-n", 2, "--size", "64M", "--no-bind", "--"
JOIN = FDSM, "join", "--dir", "c"
PASSED = "2 restarts, from steps 2 to 3, have changed nothing.\n"
STEPS = "--steps", "2-3", "--ignore", "*seconds=*"


class Examples(RehearsalTest):
    def test_none_is_left_out(self):
        rehearsed = {"histogram.cpp", "life.py", "tiled_heat.c", "false_sharing.c", "ocean"}
        rehearsed |= {"tiled_heat.f90", "wave.f90", "mpi_heat.c", "mpi_shallow.f90"}
        found = {path.name for path in (SOURCE / "examples").iterdir()}
        self.assertEqual(found - {"CMakeLists.txt", "launch", "__pycache__"}, rehearsed)

    def test_histogram(self):
        self.rehearse(0, PASSED, *TWO_RANKS, BIN / "example-histogram", 5, options=STEPS)

    def test_life(self):
        self.rehearse(0, PASSED, *TWO_RANKS, sys.executable, SOURCE / "examples/life.py", 5, options=STEPS)

    def test_tiled_heat(self):
        self.rehearse(0, PASSED, *TWO_RANKS, BIN / "example-tiled-heat", 20, 30, 5, options=STEPS)

    def test_false_sharing_has_no_checkpoint(self):
        self.rehearse(2, "nothing to restart from", *RUN, "--", BIN / "example-false-sharing", 0)

    def test_the_ocean_differs_only_in_each_ranks_header_which_has_a_time(self):
        ocean = BIN / "fdsm-ocean", "--grid", "36x18x3", "--steps", 5, "--log", "log", "--map", "map.png"
        output = self.rehearse(2, "changed nothing that can be judged", *TWO_RANKS, *ocean, options=STEPS)
        unjudged = re.search("cannot be judged: (.*)", output)[1]
        self.assertRegex(unjudged, r"^the block's page at byte \d+(,| and) the block's page at byte \d+$")


class Fortran(RehearsalTest):
    def test_tiled_heat(self):
        self.rehearse(0, PASSED, *TWO_RANKS, BIN / "example-tiled-heat-fortran", 20, 30, 5, options=STEPS)

    def test_wave(self):
        self.rehearse(0, PASSED, *TWO_RANKS, BIN / "example-wave", 5, options=STEPS)


class Mpi(RehearsalTest):
    def test_heat_under_a_bare_mpirun(self):
        job = *MPIRUN.split(), *JOIN, "--", BIN / "example-mpi-heat", 20, "heat.bin"
        self.rehearse(0, "2 restarts, from steps 10 to 20, have changed nothing.\n", *job)

    def test_shallow_water_under_a_launcher(self):
        job = *JOIN, "--launcher", MPIRUN, "--", BIN / "example-mpi-shallow", 5, "log"
        self.rehearse(0, PASSED, *job, options=STEPS)

    def test_shallow_water_is_named_if_its_wind_is_not_protected(self):
        source = (SOURCE / "examples/mpi_shallow.f90").read_text().splitlines(keepends=True)
        kept = [line for line in source if "protect('forcing'" not in line]
        self.assertEqual(len(kept), len(source) - 1)
        (self.work / "model.f90").write_text("".join(kept))
        library = f"-I{next(BUILD.rglob('fdsm.mod')).parent}", next(BUILD.rglob("libfdsm_fortran.a"))
        library += f"-L{BUILD}/lib", f"-Wl,-rpath,{BUILD}/lib", "-lfdsm"
        run("mpifort", "model.f90", "-o", "model", *library, cwd=self.work)
        job = *JOIN, "--launcher", MPIRUN, "--", "./model", 5, "log"
        culprit = "not exact: variable 'water' of rank 0 differs at step 3"
        self.rehearse(1, culprit, *job, options=("--steps", 2))
