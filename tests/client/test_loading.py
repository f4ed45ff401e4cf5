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

WRAPPER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
long (*next_pwrite)(long, long, long, long), (*next_process_vm_writev)(long, long, long, long, long, long);
int calls;
__attribute__((constructor)) static void start(void) {
  next_pwrite = dlsym(RTLD_NEXT, "pwrite");
  next_process_vm_writev = dlsym(RTLD_NEXT, "process_vm_writev");
}
long pwrite(long a, long b, long c, long d) { return ++calls, next_pwrite(a, b, c, d); }
long process_vm_readv(void) { return -1; }
"""

GUARDED_STATICS = r"""
#include <sys/mman.h>
static _Alignas(4096) char stack[8192], field[64 << 20];
__attribute__((constructor)) static void guard(void) {
  stack[0] = 1;
  mprotect(stack, 4096, PROT_NONE);
  madvise(field, sizeof field, MADV_NOHUGEPAGE);
}
int field_was_read(void) {
  unsigned char present = 1;
  mincore(field + sizeof field / 2, 4096, &present);
  return present & 1;
}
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

THROWS_ONCE = r"""
#include <fdsm.h>
#include <cstdio>
#include <mutex>
int main() {
  fdsm_t* dsm;
  void* block;
  if (fdsm_attach(nullptr, &dsm) || fdsm_map(dsm, &block)) return 1;
  auto& flag = *new (block) std::once_flag;
  try {
    std::call_once(flag, [] { throw 1; });
  } catch (int) {
    std::call_once(flag, [] { std::puts("again"); });
  }
  return fdsm_detach(dsm);
}
"""

SMALL_STACK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fdsm.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>
static void* look_up(void* name) { _exit(dlsym(RTLD_DEFAULT, name) == NULL); }
int main(void) {
  fdsm_t* dsm;
  void* block;
  if (fdsm_attach(NULL, &dsm) || fdsm_map(dsm, &block)) return 1;
  strcpy(block, "puts");
  if (fork() == 0) {
    pthread_attr_t small;
    pthread_t thread;
    pthread_attr_init(&small);
    pthread_attr_setstacksize(&small, 32 << 10);
    if (pthread_create(&thread, &small, look_up, block) == 0) pthread_join(thread, NULL);
    _exit(2);
  }
  int status;
  wait(&status);
  printf("%d\n", status);
  return fdsm_detach(dsm);
}
"""


class Loading(UserTest):
    def library(self, name: str, code: str, *options: Argument) -> Path:
        source, library = self.folder / f"{name}.c", self.folder / f"lib{name}.so"
        source.write_text(code)
        run("cc", "-shared", "-fPIC", source, "-o", library, *options)
        return library

    def program(self, compiler: str, code: str, *options: Argument) -> Path:
        source, program, library = self.folder / "program.c", self.folder / "program", BUILD / "lib"
        source.write_text(code)
        link = [f"-L{library}", f"-Wl,-rpath,{library}", "-lfdsm", "-pthread"]
        run(compiler, f"-I{SOURCE}/include", source, "-o", program, *link, *options)
        return program

    def job(self, *command: Argument) -> list[str]:
        options = ["-q", "-n", 1, "--size", "4M", "--dir", self.folder / "c"]
        return run(FDSM, "run", *options, "--", *command).split()

    def after_mapping(self, code: str, *arguments: Argument) -> list[str]:
        return self.job(sys.executable, "-c", PREAMBLE + code, *arguments)

    def test_thread_local_data_may_be_larger_than_the_usual_stack(self) -> None:
        program = self.program("cc", LARGE_THREADS)
        self.assertEqual(self.job("prlimit", f"--stack={2 << 20}", program), ["0", "1"])

    def test_a_program_with_its_own_unwinder_may_throw_out_of_call_once(self) -> None:
        program = self.program("g++", THROWS_ONCE, "-static-libstdc++", "-static-libgcc")
        self.assertEqual(self.job(program), ["again"])

    def test_a_child_may_first_use_the_block_in_the_loader_on_a_small_stack(self) -> None:
        self.assertEqual(self.job(self.program("cc", SMALL_STACK)), ["0"])

    def test_calls_that_pass_through_an_earlier_wrapper_of_libc_are_served(self) -> None:
        wrapper = self.library("wrapper", WRAPPER)
        code = f"""
import ctypes, os
libc = ctypes.CDLL(None)
{PREAMBLE}
about = (ctypes.c_char_p * 4)()
for name in "pwrite", "process_vm_writev":
    libc.dladdr(ctypes.c_void_p.in_dll(libc, "next_" + name), about)
    print(b"libfdsm" in about[0])
file = os.memfd_create("copy")
print(libc.pwrite(file, ctypes.byref(ctypes.c_char.from_buffer(words)), 8192, ctypes.c_long(0)))
print(ctypes.c_int.in_dll(libc, "calls").value)
"""
        program = "env", f"LD_PRELOAD={wrapper}", sys.executable, "-c", code
        self.assertEqual(self.job(*program), ["True", "True", "8192", "1"])

    def test_a_wrappers_guard_pages_and_untouched_arrays_are_left_alone(self) -> None:
        wrapper = self.library("wrapper", WRAPPER + GUARDED_STATICS)
        code = PREAMBLE + "print(ctypes.CDLL(None).field_was_read())"
        self.assertEqual(self.job("env", f"LD_PRELOAD={wrapper}", sys.executable, "-c", code), ["0"])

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

    def package_that_pins(self, answer: int, *options: str, soname: str = "") -> Path:
        versions = self.folder / "versions"
        versions.write_text("IBVERBS_1.1 { global: ibv_reg_mr; };")
        call = "int ibv_reg_mr(void* domain, void* memory)"
        script = f"-Wl,--version-script={versions}"
        named = [f"-Wl,-soname,{soname}"] if soname else []
        copy = self.library(f"ibverbs-{answer}", f"{call} {{ return {answer}; }}", script, *named)
        if soname:
            (self.folder / soname).symlink_to(copy)
            options = *options, f"-Wl,-rpath,{self.folder}"
        caller = call + "; int pin(void* memory) { return ibv_reg_mr(0, memory); }"
        return self.library(f"package{answer}", caller, copy, *options)

    def test_a_package_reaches_its_own_copy_of_a_library_that_pins_memory(self) -> None:
        package = self.package_that_pins(42)
        self.assertEqual(self.after_mapping("print(ctypes.CDLL(sys.argv[1]).pin(None))", package), ["42"])

    def test_packages_each_reach_their_own_copy(self) -> None:
        code = """
import os
os.dup2(os.open(os.devnull, os.O_WRONLY), 2)
packages = [ctypes.CDLL(package) for package in sys.argv[1:]]
for memory in None, ctypes.c_void_p(words.ctypes.data):
    print(*(package.pin(memory) for package in packages))
"""
        options = (), ("-O2",), ("-O2", "-fno-plt", "-Wl,-z,now,-z,relro")
        packages = [self.package_that_pins(number, *given) for number, given in enumerate(options, 1)]
        self.assertEqual(self.after_mapping(code, *packages), ["1", "2", "3", "0", "0", "0"])

    def test_a_copy_that_was_loaded_before_the_mapping_is_checked(self) -> None:
        before = "import ctypes, os, sys; package = ctypes.CDLL(sys.argv[1]); "
        before += "os.dup2(os.open(os.devnull, os.O_WRONLY), 2)"
        after = "print(package.pin(None), package.pin(ctypes.c_void_p(words.ctypes.data)))"
        output = self.job(sys.executable, "-c", before + PREAMBLE + after, self.package_that_pins(42))
        self.assertEqual(output, ["42", "0"])

    def test_its_calls_stay_with_it_when_another_copy_comes(self) -> None:
        before = "import ctypes, sys; first = ctypes.CDLL(sys.argv[1]); "
        after = "print(ctypes.CDLL(sys.argv[2]).pin(None), first.pin(None))"
        first = self.package_that_pins(1, soname="libibverbs.so.1")
        program = sys.executable, "-c", before + PREAMBLE + after, first, self.package_that_pins(2)
        self.assertEqual(self.job("env", f"LD_PRELOAD={BUILD}/lib/libfdsm.so", *program), ["2", "1"])

    def test_loading_it_leaves_no_error_behind(self) -> None:
        code = """
libc = ctypes.CDLL(None)
load, error = libc.dlopen, libc.dlerror
error.restype = ctypes.c_char_p
load(sys.argv[1].encode(), 2)
print(error())
"""
        self.assertEqual(self.after_mapping(code, self.package_that_pins(1)), ["None"])

    def test_a_global_copy_serves_a_package_that_has_its_own(self) -> None:
        code = """
ctypes.CDLL(sys.argv[1], ctypes.RTLD_GLOBAL)
print(ctypes.CDLL(sys.argv[2]).pin(None))
"""
        packages = self.package_that_pins(1), self.package_that_pins(2)
        self.assertEqual(self.after_mapping(code, *packages), ["1"])


if __name__ == "__main__":
    unittest.main()
