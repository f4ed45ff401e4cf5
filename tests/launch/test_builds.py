"""A job goes on only with the libraries and the kind of processor that it began with."""

import contextlib
import os
import platform
import shutil
import unittest
from pathlib import Path

from jobs import SMALL, HostsTest, steps
from known_issue import known_issue
from user import BUILD, FDSM, SOURCE, Background, attempt, run

# In each of ten steps a rank adds what its library gives. After the fifth, rank 0 runs and removes "event".
PROGRAM = r"""
#include <dlfcn.h>
#include <fdsm.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
long add(void);
int main(void) {
  fdsm_t* dsm;
  long* sums;
  uint64_t step;
  int status;
  if (getenv("FORKS") && fork()) return wait(&status), WIFEXITED(status) ? WEXITSTATUS(status) : 137;
  if (fdsm_attach(NULL, &dsm) || fdsm_map(dsm, (void**)&sums) || fdsm_restore(dsm, &step)) return 2;
  long (*next)(void) = add;
  if (getenv("MODULE")) next = (long (*)(void))dlsym(dlopen(getenv("MODULE"), RTLD_NOW), "add");
  long* sum = sums + 512 * fdsm_rank(dsm);
  while (step < 10) {
    *sum += next();
    if (fdsm_checkpoint(dsm, ++step)) return 2;
    if (step == 5 && fdsm_rank(dsm) == 0 && !rename("event", "happened") && system(". ./happened")) return 3;
  }
  printf("sum %ld\n", *sum);
}
"""
KILL = "kill -9 $PPID"
WITHOUT_FMA = "GLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-FMA4,-AVX2"
HAS_FMA = {"fma", "avx2"} <= set(Path("/proc/cpuinfo").read_text().split())
CAN_HIDE_FMA = HAS_FMA and tuple(map(int, platform.libc_ver()[1].split("."))) >= (2, 34)


class BuildTest(HostsTest):
    def setUp(self):
        super().setUp()
        self.enterContext(contextlib.chdir(self.folder))
        self.build("lib/libadd.so", 1)
        self.build("other/libadd.so", 100)
        Path("program.c").write_text(PROGRAM)
        self.flags = f"-I{SOURCE}/include", f"-L{BUILD}/lib", "-lfdsm", "-Llib", "-ladd", "-ldl"
        run("cc", "program.c", *self.flags, "-o", "program")
        os.environ["LD_LIBRARY_PATH"] = f"{self.folder}/lib:{BUILD}/lib"
        self.addCleanup(os.environ.pop, "LD_LIBRARY_PATH")
        self.elsewhere = f"LD_LIBRARY_PATH={self.folder}/other:{BUILD}/lib"

    def build(self, library, add, *options):
        Path(library).parent.mkdir(exist_ok=True)
        Path("add.c").write_text(f"long add(void) {{ return {add}; }}")
        run("cc", "-shared", "-fPIC", "-Wl,-Bsymbolic", "add.c", *options, "-o", library)

    def job(self, *options, event=None, variables=(), program=("./program",)):
        if event:
            Path("event").write_text(event)
        return attempt("env", *variables, *self.command(2, *options), *program)

    def assert_refused(self, words, result):
        status, output = result
        self.assertEqual((status, steps("sum", output), words in output), (1, [], True), output)

    def assert_sums(self, sums, result):
        status, output = result
        self.assertEqual((status, steps("sum", output)), (0, sums), output)


class OnOneHost(BuildTest):
    def test_a_library_that_is_rebuilt_ends_the_job_at_its_restart_and_the_checkpoint_stays(self):
        self.assert_refused("another build of libadd.so", self.job(event=f"mv other/* lib; {KILL}"))
        self.assert_refused("another build of libadd.so", self.job("--continue"))
        self.build("lib/libadd.so", 1)
        self.assert_sums([10, 10], self.job("--continue"))

    def test_resume_carries_on_with_the_new_one(self):
        self.assertEqual(self.job(event="exit 1")[0], 3)
        self.assert_refused("--resume", self.job("--continue", variables=[self.elsewhere]))
        self.assert_sums([505, 505], self.job("--resume", variables=[self.elsewhere]))

    def test_a_library_with_no_id_goes_by_its_bytes(self):
        self.build("lib/libadd.so", 1, "-Wl,--build-id=none")
        self.build("other/libadd.so", 100, "-Wl,--build-id=none")
        self.assert_sums([10, 10], self.job(event=f"cp lib/libadd.so copy; mv copy lib/libadd.so; {KILL}"))
        self.assert_refused("libadd.so", self.job("--fresh", event=f"mv other/* lib; {KILL}"))

    def test_a_module_that_is_loaded_after_the_restore_counts(self):
        self.build("module.so", 2)
        event = f"mv other/libadd.so module.so; {KILL}"
        self.assert_refused("module.so", self.job(event=event, variables=["MODULE=./module.so"]))

    def test_a_rank_that_was_forked_is_compared_too(self):
        self.assert_sums([10, 10], self.job(event=KILL, variables=["FORKS=1"]))
        result = self.job("--fresh", event=f"mv other/* lib; {KILL}", variables=["FORKS=1"])
        self.assert_refused("libadd.so", result)

    def test_a_program_that_only_its_wrapper_names_counts(self):
        run("cc", "-O1", "program.c", *self.flags, "-o", "new")
        result = self.job(event=f"mv new program; {KILL}", program=("sh", "-c", "exec ./program"))
        self.assert_refused("another build of program", result)

    def test_ranks_may_load_different_modules_and_so_may_attempts(self):
        for name in "0/a", "1/a", "0/b", "1/b":
            self.build(f"{name}.so", 1, f"-Wl,--build-id=0x{name.encode().hex()}")
        wrapper = "test -e happened && m=b || m=a; MODULE=./$FDSM_RANK/$m.so exec ./program"
        self.assert_sums([10, 10], self.job(event=KILL, program=("sh", "-c", wrapper)))

    def test_ranks_may_run_different_programs_of_one_name_and_load_their_own_folders_modules(self):
        for rank in 0, 1:
            self.build(f"{rank}/module.so", 1, f"-Wl,--build-id=0x0{rank}")
            run("cc", f"-O{rank}", "program.c", *self.flags, "-o", f"{rank}/program")
            shutil.copy(f"{rank}/program", f"{rank}/program{rank}")

        def job(program):
            wrapper = f"cd $FDSM_RANK; MODULE=./module.so exec {program}"
            return self.job("--fresh", program=("sh", "-c", wrapper))

        for program in "./program$FDSM_RANK", "../program":
            self.assert_sums([10, 10], job(program))
        status, output = job("./program")
        with known_issue("same-named-programs-refused"):
            self.assertEqual(status, 0, output)

    def test_a_module_that_the_loader_finds_in_another_folder_counts_too(self):
        self.build("lib/module.so", 1)
        self.build("other/module.so", 100)
        search = f"LD_LIBRARY_PATH={os.environ['LD_LIBRARY_PATH']}:{self.folder}/other"
        result = self.job(event=f"rm lib/module.so; {KILL}", variables=["MODULE=module.so", search])
        self.assert_refused("another build of module.so", result)

    def test_libfdsm_may_be_upgraded(self):
        library = (BUILD / "lib/libfdsm.so.0").read_bytes()
        at = library.index(b"\x03\0\0\0GNU\0") + 8
        Path("upgrade").write_bytes(library[:at] + bytes([library[at] ^ 1]) + library[at + 1:])
        self.assert_sums([10, 10], self.job(event=f"mv upgrade lib/libfdsm.so.0; {KILL}"))

    def test_a_copy_in_an_archive_knows_the_libraries(self):
        self.assertEqual(self.job("--archive", "copies", event="exit 1")[0], 3)
        shutil.rmtree(self.dir)
        again = "--archive", "copies", "--continue"
        self.assert_refused("libadd.so", self.job(*again, variables=[self.elsewhere]))
        self.assert_sums([10, 10], self.job(*again))

    def test_a_job_that_another_launcher_starts_is_refused_too(self):
        self.addCleanup(attempt, FDSM, "cluster", "down", "--dir", self.dir)
        run(FDSM, "cluster", "up", "-n", 5, *SMALL, "--dir", self.dir)
        join = "PMI_RANK=0", "PMI_SIZE=1", FDSM, "join", "--dir", self.dir, "--continue", "--", "./program"
        Path("event").write_text("exit 1")
        self.assertEqual(attempt("env", *join)[0], 3)
        self.assert_refused("another build of libadd.so", attempt("env", self.elsewhere, *join))
        self.assert_sums([10], attempt("env", *join))

    @unittest.skipUnless(CAN_HIDE_FMA, "needs FMA, and a glibc that can hide it")
    def test_only_the_features_by_which_libm_chooses_count(self):
        self.assertEqual(self.job(event="exit 1")[0], 3)
        self.assert_refused("another kind of processor", self.job("--continue", variables=[WITHOUT_FMA]))
        without_avx512 = "GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX512F"
        self.assert_sums([10, 10], self.job("--continue", variables=[without_avx512]))


class Addresses(BuildTest):
    @unittest.skipUnless(attempt("setarch", "-R", "true")[0] == 0, "this container keeps addresses random")
    def test_a_rank_calls_a_virtual_function_of_an_object_that_another_has_made(self):
        Path("cells.cpp").write_text("""
            #include <cstdio>
            #include <fdsm.hpp>
            #include <new>
            struct Cell { virtual int corners() const = 0; };
            struct Triangle : Cell { int corners() const override { return 3; } };
            int main() {
              fdsm::Block block;
              auto room = block.array<unsigned char>("room", 4096);
              if (block.rank() == 0) new (room.data()) Triangle;
              block.barrier();
              std::printf("sum %d\\n", std::launder(reinterpret_cast<Cell*>(room.data()))->corners());
            }""")
        run("c++", "-std=c++20", "-fPIE", "-pie", "cells.cpp", *self.flags, "-o", "program")
        self.assert_sums([3, 3], self.job())


class OnHosts(BuildTest):
    def on_hosts(self, ranks, odd, variable, *options):
        """Five hosts, of which the odd ones have that variable. Returns a status and an output for each."""
        jobs = []
        for host in range(5):
            job = FDSM, "run", "-n", ranks, *self.where(host), *options, "--", "./program"
            jobs.append(self.enterContext(Background("env", *[variable] * (host in odd), *job)))
        return [job.finish() for job in jobs]

    def setUp(self):
        super().setUp()
        self.list_hosts(5)

    def assert_done_without(self, odd, ranks, results):
        self.assertEqual([status for status, _ in results], [0] * 5, results)
        self.assertEqual(steps("sum", "".join(output for _, output in results)), [10] * ranks, results)
        self.assertEqual([steps("sum", results[host][1]) for host in odd], [[]] * len(odd), results)

    def stop_half_way(self, ranks):
        Path("event").write_text("exit 1")
        self.assertEqual({status for status, _ in self.on_hosts(ranks, (), "")}, {3})

    def test_the_job_goes_on_without_a_host_and_a_spare_that_differ(self):
        self.stop_half_way(3)
        self.assert_done_without((0, 3), 3, self.on_hosts(3, (0, 3), self.elsewhere, "--continue"))

    @unittest.skipUnless(CAN_HIDE_FMA, "needs FMA, and a glibc that can hide it")
    def test_it_keeps_off_another_kind_of_processor(self):
        self.stop_half_way(5)
        self.assert_done_without((2,), 5, self.on_hosts(5, (2,), WITHOUT_FMA, "--continue"))

    def test_a_new_job_keeps_to_what_most_hosts_have(self):
        self.assert_done_without((0,), 5, self.on_hosts(5, (0,), self.elsewhere))

    def test_it_ends_if_most_hosts_differ_from_its_checkpoint(self):
        self.stop_half_way(5)
        for result in self.on_hosts(5, (0, 1, 2), self.elsewhere, "--continue"):
            self.assert_refused("another build of libadd.so", result)


if __name__ == "__main__":
    unittest.main()
