"""A job goes on only with the libraries and the kind of processor that it began with."""

import contextlib
import os
import platform
import shutil
import struct
import sys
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
LOADS_EARLY = r"""
#include <dlfcn.h>
#include <stdlib.h>
__attribute__((constructor)) static void load(void) { dlopen(getenv("EARLY"), RTLD_NOW); }
"""
# As much of OpenBLAS as fdsm asks. It starts no more threads than it has cores.
BLAS = r"""
#define _GNU_SOURCE
#include <sched.h>
#include <stdlib.h>
char* openblas_get_corename(void) { return getenv("OPENBLAS_CORETYPE") ?: "Haswell"; }
int openblas_get_parallel(void) { return 1; }
int openblas_get_num_threads(void) {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  return getenv("OPENBLAS_NUM_THREADS") ? 1 : CPU_COUNT(&cores);
}
"""
IN_PYTHON = """
import fdsm
block = fdsm.attach()
for step in range(block.restore() + 1, 11):
    block.checkpoint(step)
print("sum", step)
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

    def test_so_does_one_that_the_program_itself_finds_in_another_folder(self):
        self.build("1.0/module.so", 1)
        self.build("1.1/module.so", 100)
        Path("early.c").write_text(LOADS_EARLY)
        run("cc", "program.c", "early.c", *self.flags, "-o", "program")
        self.assertEqual(self.job(event="exit 1", variables=["EARLY=1.0/module.so"])[0], 3)
        self.assert_refused("1.1/module.so", self.job("--continue", variables=["EARLY=1.1/module.so"]))
        shutil.copytree("1.0", "moved")
        self.assert_sums([10, 10], self.job("--continue", variables=["EARLY=moved/module.so"]))

    def test_or_by_another_kind_of_search(self):
        self.build("lib/libz.so.1", 2)
        self.build("other/libz.so.1", 100)
        Path("early.c").write_text(LOADS_EARLY)
        run("cc", "program.c", "early.c", *self.flags, "-o", "program")
        self.assertEqual(self.job(event="exit 1", variables=["EARLY=other/libz.so.1"])[0], 3)
        self.assert_refused("lib/libz.so.1", self.job("--continue", variables=["EARLY=libz.so.1"]))
        os.unlink("lib/libz.so.1")
        self.assert_refused("libz.so.1", self.job("--continue", variables=["EARLY=libz.so.1"]))

    def test_the_systems_library_does_not_stand_in_for_the_jobs_own_or_the_other_way_round(self):
        self.build("own/libz.so.1", 1, "-Wl,-soname,libz.so.1")
        Path("early.c").write_text(LOADS_EARLY)
        system = ["EARLY=libz.so.1"]
        own = [*system, f"LD_LIBRARY_PATH={self.folder}/own:{os.environ['LD_LIBRARY_PATH']}"]
        for linked, first, second in (True, own, system), (True, system, own), (False, own, system):
            libraries = ["-Wl,--no-as-needed", "-l:libz.so.1"] * linked
            run("cc", "program.c", "early.c", *self.flags, *libraries, "-o", "program")
            self.assertEqual(self.job("--fresh", event="exit 1", variables=first)[0], 3)
            self.assert_refused("libz.so.1", self.job("--continue", variables=second))
            self.assert_sums([10, 10], self.job("--continue", variables=first))

    def test_a_program_of_another_name_behind_a_link_counts(self):
        run("cc", "-O1", "program.c", *self.flags, "-o", "program-2")
        os.symlink("program", "model")
        wrapper = "sh", "-c", "exec ./model"
        self.assert_refused("program-2", self.job(event=f"ln -sf program-2 model; {KILL}", program=wrapper))
        os.unlink("model"), shutil.copy("program", "model")
        self.assert_sums([10, 10], self.job("--continue", program=wrapper))

    def test_a_script_may_go_on_to_another_program_and_skip_the_first_at_a_restart(self):
        Path("first.c").write_text(PROGRAM.replace("step < 10", "step < 2").replace('"sum', '"half'))
        run("cc", "first.c", *self.flags, "-o", "first")
        script = "test -e happened || ./first; exec ./program"
        self.assert_sums([10, 10], self.job(event=KILL, program=("sh", "-c", script)))

    def test_a_scripts_programs_should_be_told_apart_by_their_stage(self):
        Path("first.c").write_text(PROGRAM.replace("step < 10", "step < 2").replace('"sum', '"half'))
        run("cc", "first.c", *self.flags, "-o", "first")
        run("cc", "-O1", "program.c", *self.flags, "-o", "program-2")
        os.symlink("program", "model")
        script = "sh", "-c", "./first && exec ./model"
        status, output = self.job(event=f"ln -sf program-2 model; {KILL}", program=script)
        with known_issue("later-stage-may-be-any"):
            self.assertEqual(status, 1, output)
        script = "sh", "-c", "test -e spun && exec ./program; ./first && touch spun && exit 3"
        self.assertEqual(self.job("--fresh", program=script)[0], 3)
        status, output = self.job("--continue", program=script)
        with known_issue("next-stage-refused"):
            self.assertEqual(status, 0, output)

    def test_a_script_that_a_unit_starts_again_should_not_repeat_the_users_leave(self):
        self.assertEqual(self.job("--resume", event="exit 1", variables=["INVOCATION_ID=1"])[0], 3)
        status, output = self.job("--resume", variables=["INVOCATION_ID=2", self.elsewhere])
        with known_issue("units-script-repeats-resume"):
            self.assertEqual(status, 1, output)

    def test_a_linked_library_counts_however_many_there_are(self):
        self.build("lib/lib0.so", 1)
        for number in range(1, 200):
            shutil.copy("lib/lib0.so", f"lib/lib{number}.so")
        more = (f"-l{number}" for number in range(200))
        run("cc", "program.c", *self.flags, "-Wl,--no-as-needed", *more, "-o", "program")
        self.assert_refused("or its libraries", self.job(event=f"mv other/* lib; {KILL}"))

    def test_a_requeue_does_not_repeat_the_users_leave(self):
        Path("later.c").write_text(PROGRAM.replace("step == 5", "step == 7"))
        run("cc", "later.c", *self.flags, "-o", "later")
        run("cc", "-O1", "later.c", *self.flags, "-o", "rebuilt")

        def submitted(option, requeues, *more, event=None):
            slurm = "SLURM_JOB_ID=7", f"SLURM_RESTART_COUNT={requeues}"
            return self.job(option, event=event, variables=[*slurm, *more], program=["./model"])

        for option in "--resume", "--accept-loss":
            self.assertEqual(self.job("--fresh", event="exit 1")[0], 3)
            shutil.copy("later", "model")
            self.assertEqual(submitted(option, 0, event="exit 1")[0], 3)
            self.assert_refused("libadd.so", submitted(option, 1, self.elsewhere))
            shutil.copy("rebuilt", "model")
            self.assert_refused("the program has changed", submitted(option, 2))
            shutil.copy("later", "model")
            self.assert_sums([10, 10], submitted(option, 3))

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


class Numerics(BuildTest):
    def link_blas(self):
        Path("blas.c").write_text(BLAS)
        run("cc", "-shared", "-fPIC", "blas.c", "-o", "lib/libopenblas.so")
        run("cc", "program.c", *self.flags, "-Wl,--no-as-needed", "-lopenblas", "-o", "program")

    def test_openblas_must_choose_the_same_code(self):
        self.link_blas()
        self.assertEqual(self.job(event="exit 1")[0], 3)
        self.assert_refused("for SkylakeX", self.job("--continue", variables=["OPENBLAS_CORETYPE=SkylakeX"]))
        self.assert_sums([10, 10], self.job("--continue", variables=["OPENBLAS_CORETYPE=Haswell"]))

    @unittest.skipIf(len(os.sched_getaffinity(0)) < 2, "needs two processors")
    def test_only_a_blas_with_threads_is_refused_too_few_cores(self):
        def on(count, *variables):
            cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:count]))
            return ["-u", "OMP_NUM_THREADS", "-u", "OPENBLAS_NUM_THREADS", *variables, "taskset", "-c", cores]

        def begin_and_go_on(*variables):
            status, output = self.job("--fresh", "--no-bind", event="exit 1", variables=on(2, *variables))
            self.assertEqual(status, 3, output)
            return self.job("--continue", "--no-bind", variables=on(1, *variables))

        self.assert_sums([10, 10], begin_and_go_on())
        self.link_blas()
        self.assert_sums([10, 10], begin_and_go_on("OPENBLAS_NUM_THREADS=1"))
        self.assert_refused("too few cores for the threads of its BLAS", begin_and_go_on())
        self.assert_sums([10, 10], self.job("--continue", "--no-bind", variables=on(2)))

    @unittest.skipUnless(attempt("unshare", "-rm", "true")[0] == 0, "needs user namespaces")
    def test_the_systems_libm_may_be_upgraded_if_what_the_program_calls_gives_the_same_bits(self):
        libm = Path(run("cc", "-print-file-name=libm.so.6").strip()).resolve()
        # The second coefficient of exp, and a smaller one.
        coefficient, other = (struct.pack("d", 0.5 - less) for less in (0x243 * 2.0 ** -54, 2.0 ** -30))
        if coefficient not in libm.read_bytes():
            self.skipTest("this libm has another exp")
        Path("upgrade").write_bytes(libm.read_bytes().replace(coefficient, other))
        upgraded = ["unshare", "-rm", "sh", "-c", f'mount --bind upgrade {libm} && exec "$@"', "sh"]

        def begin_and_go_on(function):
            Path("math.c").write_text(f"#include <math.h>\ndouble f(double x) {{ return {function}(x); }}")
            run("cc", "program.c", "math.c", *self.flags, "-lm", "-o", "program")
            self.assertEqual(self.job("--fresh", event="exit 1")[0], 3)
            return self.job("--continue", variables=upgraded)

        self.assert_sums([10, 10], begin_and_go_on("sin"))
        self.assert_refused("a libm that gives other bits", begin_and_go_on("exp"))


class Upgrades(BuildTest):
    def setUp(self):
        super().setUp()
        os.makedirs("site/bin"), os.makedirs("site/lib")
        shutil.copy(FDSM, "site/bin"), shutil.copy(BUILD / "lib/libfdsm.so.0", "site/lib")
        shutil.copytree(BUILD / "lib/python3", "site/lib/python3")
        libraries = f"LD_LIBRARY_PATH={self.folder}/lib:{self.folder}/site/lib"
        self.fdsm = "env", libraries, "PYTHONPATH=site/lib/python3/dist-packages", "site/bin/fdsm"
        # None of the new files is of any use.
        files = "bin/fdsm lib/libfdsm.so.0 lib/python3/dist-packages/fdsm/_block.py"
        self.upgrade = f"for file in {files}; do rm site/$file; echo nonsense >site/$file; done; "

    def test_a_job_keeps_the_fdsm_that_it_began_with_when_that_is_replaced(self):
        Path("model.py").write_text(IN_PYTHON)
        Path("event").write_text(self.upgrade + 'kill -9 "$(cat "$(dirname "$FDSM_SOCKET")/pid")"; sleep 60')
        wrapper = "sh", "-c", f"test $FDSM_RANK = 0 && exec ./program; exec {sys.executable} model.py"
        result = attempt(*self.fdsm, *self.command(2, "--max-restarts", 3)[1:], *wrapper)
        self.assert_sums([10, 10], result)
        self.assertNotIn("cannot", result[1])
        self.assertEqual(list(self.dir.glob(".fdsm-library*")), [])

    def test_so_should_one_that_another_launcher_starts(self):
        self.addCleanup(attempt, FDSM, "cluster", "down", "--dir", self.dir)
        run(FDSM, "cluster", "up", "-n", 5, *SMALL, "--dir", self.dir)
        Path("event").write_text(self.upgrade + KILL)
        launcher = "--launcher", "PMI_RANK=0 PMI_SIZE=1", "--max-restarts", 1
        result = attempt(*self.fdsm, "join", "--dir", self.dir, *launcher, "--", "./program")
        self.assertIn("started again", result[1])
        with known_issue("upgrade-ends-relaunch"):
            self.assert_sums([10], result)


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
