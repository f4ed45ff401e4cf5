"""Mapping the block does not change which programs run, or what the libraries that they load do."""

import sys
import unittest
from pathlib import Path

from user import BUILD, FDSM, SOURCE, Argument, UserTest, run

PREAMBLE = """
import _ctypes, ctypes, fdsm, mmap, sys
block = fdsm.attach()
words = block.map()
"""

RUNTIME = r"""
static int calls;
void omp_set_lock(void* lock) { ++calls; }
int calls_so_far(void) { return calls; }
"""

LARGE_THREADS = r"""
#include <fdsm.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
_Thread_local volatile char scratch[16 << 20];
int main(void) {
  fdsm_t* dsm;
  long* block;
  scratch[0] = 1;
  if (fdsm_attach(NULL, &dsm) || fdsm_map(dsm, (void**)&block)) return 1;
  if (fork() == 0) _exit(++*block != 1);
  int status;
  wait(&status);
  printf("%d %ld\n", status, *block);
  return fdsm_detach(dsm);
}
"""


class Loading(UserTest):
    def library(self, name: str, code: str, *options: Argument) -> Path:
        source, library = self.folder / f"{name}.c", self.folder / f"lib{name}.so"
        source.write_text(code)
        run("cc", "-shared", "-fPIC", source, "-o", library, *options)
        return library

    def job(self, *command: Argument) -> list[str]:
        options = ["-q", "-n", 1, "--size", "4M", "--dir", self.folder / "c"]
        return run(FDSM, "run", *options, "--", *command).split()

    def after_mapping(self, code: str, *arguments: Argument) -> list[str]:
        return self.job(sys.executable, "-c", PREAMBLE + code, *arguments)

    def test_thread_local_data_may_be_larger_than_the_usual_stack(self) -> None:
        source, program, library = self.folder / "program.c", self.folder / "program", BUILD / "lib"
        source.write_text(LARGE_THREADS)
        link = [f"-L{library}", f"-Wl,-rpath,{library}", "-lfdsm"]
        run("cc", f"-I{SOURCE}/include", source, "-o", program, *link)
        self.assertEqual(self.job("prlimit", f"--stack={2 << 20}", program), ["0", "1"])

    def test_a_package_keeps_its_own_cxx_library(self) -> None:
        call = "int __cxa_get_globals(void)"
        other = self.library("c++abi", call + "{ return 42; }")
        package = self.library("package", call + "; int ask(void) { return __cxa_get_globals(); }", other)
        self.assertEqual(self.after_mapping("print(ctypes.CDLL(sys.argv[1]).ask())", package), ["42"])

    def test_constructors_run_after_those_of_their_dependencies(self) -> None:
        start = "__attribute__((constructor)) static void start(void)"
        constants = self.library("constants", f"int gravity; {start} {{ gravity = 10; }}")
        weigh = f"extern int gravity; int weight; {start} {{ weight = 2 * gravity; }}"
        compute = self.library("compute", weigh + RUNTIME, constants)
        model = self.library("model", "extern int weight; int model(void) { return weight; }", compute)
        self.assertEqual(self.after_mapping("print(ctypes.CDLL(sys.argv[1]).model())", model), ["20"])

    def test_runtimes_that_come_and_go_keep_their_own_locks_and_are_spared_those_in_the_block(self) -> None:
        code = """
lasting, taken = ctypes.CDLL(sys.argv[1]), []
for turn in range(20):
    runtime = ctypes.CDLL(sys.argv[2])
    for which, library in enumerate([runtime, lasting]):
        library.omp_set_lock(None)
        library.omp_set_lock(ctypes.c_void_p(words[128 * turn + 64 * which :].ctypes.data))
    assert runtime.calls_so_far() == 1
    _ctypes.dlclose(runtime._handle)
    taken.append(mmap.mmap(-1, 5 * mmap.PAGESIZE))  # It comes back at another address.
print(lasting.calls_so_far())
"""
        styles = "gnu", "sysv"
        runtimes = [self.library(f"omp_{style}", RUNTIME, f"-Wl,--hash-style={style}") for style in styles]
        self.assertEqual(self.after_mapping(code, *runtimes), ["20"])

    def test_a_hundred_packages_may_each_bring_a_runtime(self) -> None:
        code = """
import shutil
runtimes = [ctypes.CDLL(shutil.copy(sys.argv[1], f"{sys.argv[1]}.{copy}")) for copy in range(100)]
for copy, runtime in enumerate(runtimes):
    runtime.omp_set_lock(None)
    runtime.omp_set_lock(ctypes.c_void_p(words[64 * copy :].ctypes.data))
print(*{runtime.calls_so_far() for runtime in runtimes})
"""
        self.assertEqual(self.after_mapping(code, self.library("omp", RUNTIME)), ["1"])

    def test_a_package_reaches_its_own_copy_of_a_library_that_pins_memory(self) -> None:
        versions = self.folder / "versions"
        versions.write_text("IBVERBS_1.1 { global: ibv_reg_mr; };")
        call = "int ibv_reg_mr(void* domain, void* memory)"
        copy = self.library("ibverbs-1a2b", call + "{ return 42; }", f"-Wl,--version-script={versions}")
        package = self.library("package", call + "; int pin(void) { return ibv_reg_mr(0, 0); }", copy)
        self.assertEqual(self.after_mapping("print(ctypes.CDLL(sys.argv[1]).pin())", package), ["42"])


if __name__ == "__main__":
    unittest.main()
