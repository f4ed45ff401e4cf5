"""Builds the Fortran tests again with gfortran 14, which passes some arguments in other ways than 12."""

import os
import sys

from newest_tools import newest
from user import BUILD, FDSM, SOURCE, UserTest, run

MODULE = SOURCE / "bindings/fortran"
BINDINGS, STATE = SOURCE / "tests/bindings", SOURCE / "tests/private_state"


class NewGfortran(UserTest):
    """The folder stands for the build, with programs of its own."""

    def setUp(self):
        super().setUp()
        self.compiler = newest("gfortran14") / "bin/gfortran"
        (self.folder / "bin").mkdir()
        (self.folder / "bin/fdsm").symlink_to(FDSM)
        (self.folder / "lib").symlink_to(BUILD / "lib")
        self.use_module()

    def use_module(self):
        sources = MODULE / "fdsm_c.f90", MODULE / "fdsm.f90"
        run(self.compiler, "-O2", "-c", f"-I{MODULE}/runtimes/gnu", *sources, cwd=self.folder)
        self.module = "fdsm.o", "fdsm_c.o"

    def build(self, name, source, *options):
        # The compiler's own C library is older than the one that the program will run with.
        library = f"-L{BUILD}/lib", f"-Wl,-rpath,{BUILD}/lib,--allow-shlib-undefined", "-lfdsm"
        command = self.compiler, "-O2", source, *self.module, *library, *options
        run(*command, "-o", f"bin/{name}", cwd=self.folder)

    def build_test(self, *names):
        for name in names:
            options = ["-fstack-arrays"] if name == "large_section" else []
            self.build(f"fortran_{name}_test", BINDINGS / f"fortran_{name}_test.f90", *options)

    def passes(self, *tests):
        path = f"{os.environ['PYTHONPATH']}:{STATE}:{SOURCE}/tests/launch"
        own = {"FDSM_BUILD": str(self.folder), "PYTHONPATH": path, "GFORTRAN_MAJOR": "14"}
        run(sys.executable, "-B", "-m", "unittest", *tests, env=os.environ | own)

    def runs(self, name, ranks):
        run(FDSM, "run", "-n", ranks, "--size", "16M", "--", self.folder / "bin" / f"fortran_{name}_test")


class Calls(NewGfortran):
    def test_calls_and_their_arguments(self):
        self.build("fortran_binding_test", BINDINGS / "fortran_test.f90")
        self.build_test("ranks", "arguments")
        for name, ranks in ("binding", 1), ("ranks", 4), ("arguments", 2):
            self.runs(name, ranks)


class Components(NewGfortran):
    def test_components(self):
        self.build_test("component", "unclear", "refused", "failed_get", "large_section")
        self.build_test("protected", "put_back")
        self.passes("test_fortran_components")


class Variables(NewGfortran):
    def test_variables_through_restarts(self):
        self.build("test-protected-fortran", STATE / "protected.f90")
        self.build("test-moved-fortran", STATE / "moved.f90")
        # conda-forge leaves that library out.
        single_image = run("gfortran", "-print-file-name=libcaf_single.a").strip()
        self.build("test-moved-coarray", STATE / "moved.f90", "-fcoarray=lib", single_image)
        self.passes("test_private_state.Fortran", "test_meanings.Fortran")


class BuiltModule(NewGfortran):
    def use_module(self):
        built = BUILD / "bindings/fortran"
        self.module = f"-I{built}/modules", built / "libfdsm_fortran.a"

    def test_the_module_that_the_older_compiler_has_built(self):
        self.build_test("arguments", "protected")
        self.runs("arguments", 2)
        self.passes("test_fortran_components.Protected")
