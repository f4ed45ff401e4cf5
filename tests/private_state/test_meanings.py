"""A name's bytes keep their place and meaning, or else the call is refused."""

import lzma
import sys
import textwrap
import unittest
from pathlib import Path

from c_program import c_program
from golden import unpack
from known_issue import known_issue
from scripts import PREAMBLE, ScriptTest
from user import BUILD, FDSM, attempt, cluster, python_on, run


class Python(ScriptTest):
    def test_another_type_shape_or_order_is_refused(self):
        self.job(
            """
            u = numpy.arange(48.0).reshape(6, 8)
            others = numpy.asfortranarray(u), u.reshape(8, 6).copy(), u.astype("i8")
            if block.restore() == 0:
                block.protect("u", u)
                for other in others:
                    assert "shape (6, 8) in C order" in refusal(block.protect, "u", other)
                block.checkpoint(1); die()
            for other in others:
                assert "type, shape or order" in refusal(block.protect, "u", other)
            block.protect("u", again := u * 0)
            assert (again == u).all()
            """,
            ranks=1,
        )

    def test_an_array_that_the_program_has_dropped_is_neither_saved_nor_restored(self):
        self.job(
            """
            u, v = numpy.ones(9), numpy.ones((3, 3))
            block.protect("u", u); block.protect("v", v.reshape(-1)); block.restore(); block.checkpoint(1)
            u = u + 1
            assert "'u'" in refusal(block.checkpoint, 2) and "'u'" in refusal(block.restore)
            block.before_checkpoint(lambda: block.protect("u", u)); block.checkpoint(2)
            v = v + 1
            assert "'v'" in refusal(block.checkpoint, 3)
            block.unprotect("v"); u += 1
            assert block.restore() == 2 and all(u == 2)
            """,
            ranks=1,
        )

    def test_a_copy_that_the_program_never_had_serves_for_one_checkpoint_and_no_restore(self):
        self.job(
            """
            u = numpy.ones((4, 5), order="F")
            if first_time("attempt"):
                block.protect("early", u.ravel())
                assert "u.ravel()" in refusal(block.restore)
                block.unprotect("early"); block.restore()
                block.protect("u", u.ravel()); block.checkpoint(1)
                assert "'u'" in refusal(block.checkpoint, 2); die()
            assert block.restore() == 1
            assert "does not have" in refusal(lambda: block.protect("u", u.ravel()))
            block.protect("new", u.ravel()); block.unprotect("u"); block.checkpoint(2)
            """,
            ranks=1,
        )

    def test_a_refused_file_leaves_the_others_flushed(self):
        self.job(
            """
            refusal(block.keep_file, "missing/trace"); block.restore()
            with open("plain", "a") as log:
                print("one", file=log); block.checkpoint(1)
                assert os.path.getsize("plain") == 4
            """,
            ranks=1,
        )

    def test_nor_is_a_local_or_unpickled_one(self):
        self.job(
            """
            import pickle
            def run(protocol):
                u = numpy.ones(999)
                u = pickle.loads(pickle.dumps(u, protocol)) if protocol else u
                block.protect("u", u); block.checkpoint(1)
                u = u + 1
                assert "'u'" in refusal(block.checkpoint, 2)
                block.protect("u", u.copy().reshape(-1)); block.checkpoint(2)
            for protocol in 0, 4, 5:
                run(protocol)
            block.unprotect("u")
            view = memoryview(bytearray(8)); block.protect("v", v := numpy.frombuffer(view))
            del v; block.checkpoint(3)
            """,
            ranks=1,
        )

    def test_a_temporary_array_over_a_local_bytearray_is_saved(self):
        self.job(
            """
            def pack():
                packed = bytearray(b"abcd")
                block.protect("flat", numpy.frombuffer(packed, "u1"))
                block.protect("square", numpy.frombuffer(other := packed[:], "u1").reshape(2, 2))
            if block.restore() == 0:
                block.before_checkpoint(pack); block.checkpoint(1); die()
            block.protect("flat", flat := numpy.zeros(4, "u1"))
            block.protect("square", square := numpy.zeros((2, 2), "u1"))
            assert flat.tobytes() == square.tobytes() == b"abcd"
            """,
            ranks=1,
        )

    def test_buffers_that_are_swapped_behind_the_librarys_back(self):
        code = """
            u, v = numpy.zeros(9), numpy.ones(9)
            block.protect("u", u); block.restore()
            u, v = v, u; block.checkpoint(1)
            block.protect("u", u); block.restore(); print("restored", u[0])
            """
        output = self.job(code, ranks=1)
        with known_issue("swapped-buffers"):
            self.assertIn("restored 1", output)


class Names(ScriptTest):
    def test_first_values_outlast_a_gap_in_the_protection(self):
        self.job(
            """
            block.protect("u", u := numpy.ones(9)); block.restore()
            block.unprotect("u"); block.protect("u", u := u + 4)
            assert all(u == 5) and block.restore() == 0 and all(u == 1)
            block.unprotect("u"); block.protect("u", u := numpy.zeros(3))
            assert "size" in refusal(block.restore)
            """,
            ranks=1,
        )

    def test_months_that_say_where_they_begin_go_on_from_every_step(self):
        output = self.job(
            """
            block.protect("year", year := numpy.zeros(1)); block.protect_later("month")
            step = block.restore()
            if step % 3:
                block.protect("month", month := numpy.zeros(2 + step // 3 % 2))
            for step in range(step + 1, 10):
                if step % 3 == 1:
                    block.protect_new("month", month := numpy.full(2 + step // 3 % 2, 100.0))
                month += step
                if step % 3 == 0:
                    year += month[0]
                block.checkpoint(step)
                if step % 3 == 0:
                    block.unprotect("month")
                if step < 8:
                    die()
            assert year[0] == 345
            """
        )
        self.assertIn("restart 7", output)

    def test_a_sum_that_begins_anew_before_a_restarts_first_checkpoint(self):
        self.job(
            """
            def month(begin, step=0):
                begin("sum", total := numpy.zeros(9)); total += 1
                if step:
                    block.checkpoint(step)
                block.unprotect("sum")
                return total[0]
            block.restore(); month(block.protect_new); month(block.protect_new, 7); month(block.protect_new)
            assert block.restore() == 7
            assert (month(block.protect), month(block.protect_new, 14)) == (2, 1)
            assert block.restore() == 14 and month(block.protect) == 2
            """,
            ranks=1,
        )

    def test_a_names_second_use_is_refused_whatever_its_bytes_and_loses_nothing(self):
        self.job(
            """
            import itertools
            block.restore()
            seconds = lambda u: u * 0, numpy.copy, lambda u: u[:5] + 1
            cases = itertools.product((0, 1), (0, 1), (1, 2), seconds)
            for step, (is_saved, goes_on, ends, next_of) in enumerate(cases, 1):
                block.protect_new("u", u := numpy.zeros(9)); u += step; block.checkpoint(step)
                if not is_saved:
                    block.restore(); block.protect("u", u)
                u += goes_on
                for _ in range(ends):
                    block.unprotect("u")
                block.protect("u", second := next_of(u))
                assert all(second == next_of(u))
                for call in block.step, block.checkpoint, block.checkpoint_start:
                    assert "use fdsm_protect_new" in refusal(call, 99)
                block.unprotect("u"); refusal(block.checkpoint, 99)
                assert block.restore() == step
                block.protect("u", u := numpy.zeros(9))
                assert all(u == step); block.checkpoint(step)
            """,
            ranks=1,
        )

    def test_a_new_variable_that_is_refused_leaves_the_old_one(self):
        self.job(
            """
            from fdsm._library import c
            block.restore(); block.protect("u", u := numpy.ones(9)); block.checkpoint(1)
            for bad in bytearray(17 << 20), block.array("a", 4), b"text":
                refusal(block.protect_new, "u", bad)
            refusal(block._open.call, c.fdsm_protect_new, b"u", None, 0, None)
            assert "another handle" in refusal(fdsm.attach().protect_new, "u", bytearray(1))
            for name in "", "x" * 64:
                refusal(block.protect_later, name); refusal(block.protect_new, name, u)
            u += 1; block.checkpoint(2); u += 1
            assert block.restore() == 2 and all(u == 2)
            """,
            ranks=1,
        )

    def test_a_carried_value_comes_back_after_any_number_of_restores(self):
        self.job(
            """
            block.restore(); block.protect("u", numpy.ones(9)); block.checkpoint(1); block.unprotect("u")
            for _ in range(260):
                block.restore(); block.protect("u", u := numpy.zeros(9)); block.unprotect("u")
                assert all(u)
            """,
            ranks=1,
        )

    RESIZES = """
        block.protect("count", count := numpy.ones(1, int)); step = block.restore()
        block.protect("u", u := numpy.zeros(count[0]))
        for step in range(step + 1, 7):
            %s
            count[0] = 1 + step // 2; block.protect("u", u := numpy.resize(u, count[0]) + 1)
            block.checkpoint(step)
            if step in (2, 3):
                die()
        assert u.tolist() == [6] * 4
        """

    def test_a_variable_is_resized_by_protecting_it_again(self):
        self.assertIn("restart 2", self.job(self.RESIZES % "pass"))

    def test_one_that_ends_its_protection_for_that_needs_the_users_word(self):
        code = self.RESIZES % "block.unprotect('u')"
        # The first --resume answers no refusal.
        for option in "--resume", "--continue":
            self.assertIn("again with --resume", self.failed_job(code, option))
        self.assertIn("restart 2", self.job(code, "--resume"))
        self.assertIn("again with --resume", self.failed_job(code, "--fresh"))

    def test_one_that_was_protected_before_the_restore_may_have_a_gap(self):
        self.job(
            """
            block.protect("u", u := numpy.zeros(9)); block.restore()
            for step in 1, 2, 3:
                block.unprotect("u"); block.protect("u", u := u + 1); u += 1
                block.checkpoint(step); block.restore()
            assert all(u == 6)
            """,
            ranks=1,
        )

    def test_state_may_be_packed_anew_for_each_checkpoint(self):
        self.job(
            """
            block.restore()
            for step in 1, 3:
                block.protect_new("packed", bytearray(1)); block.checkpoint(step)
                block.protect_new("packed", bytearray([step] * step)); block.checkpoint(step + 1)
                block.unprotect("packed"); block.restore(); block.protect("packed", packed := bytearray(step))
                assert list(packed) == [step] * step
            """,
            ranks=1,
        )

    PHASES = """
        step = block.restore()
        for phase in 1, 2:
            if step < phase:
                block.protect("u", u := numpy.zeros(9)); print("phase", phase, "begins with", u[0])
                u += 1; block.checkpoint(phase); block.unprotect("u")
                if %s:
                    die()
        """

    def test_a_restart_does_not_get_round_the_refusal_by_skipping_the_first_phase(self):
        self.assertIn("has been protected before", self.failed_job(self.PHASES % False, ranks=1))
        for _ in range(2):
            output = self.failed_job(self.PHASES % False, "--continue", ranks=1)
            self.assertIn("has used a name twice", output)
            self.assertIn("phase 2 begins with 0", output)

    def test_a_failure_at_the_very_end_of_the_last_phase_but_one(self):
        output = self.job(self.PHASES % "phase == 1", ranks=1)
        with known_issue("phases-share-a-name"):
            self.assertIn("phase 2 begins with 0", output)

    def test_a_renamed_variable_does_not_start_over(self):
        for code in (
            "block.protect('sum', a); a += 1; block.checkpoint(1)",
            """
            block.protect('total', a)
            assert "'sum'" in refusal(block.step, 2) and "'total'" in refusal(block.checkpoint, 2)
            block.protect('sum', b); block.checkpoint(2)
            assert all(b == 1)
            """,
            "block.unprotect('new'); block.protect('new', a); block.checkpoint(3)",
            "block.protect_new('newer', a); block.checkpoint(4)",
            """
            block.protect('renamed', a[:3]); block.restore()
            assert "'renamed'" in refusal(block.checkpoint, 5)
            for name in 'sum', 'total', 'new', 'newer':
                refusal(block.step, 5); block.protect_later(name)
            block.checkpoint(5)
            """,
        ):
            start = "a, b = numpy.zeros((2, 9)); block.restore()\n"
            (self.folder / "model.py").write_text(PREAMBLE + start + textwrap.dedent(code))
            run(*self.command(1, "--resume"), sys.executable, self.folder / "model.py")

    RENAMED = "def protect(block):\n    block.protect(%r, bytearray(9))\n"

    def test_nor_does_one_in_a_module_outside_a_job(self):
        start = f"block.restore(); sys.path.append({str(self.folder)!r}); import sea; sea.protect(block)\n"
        with cluster(self.dir, 5):
            for name, status in ("sum", 0), ("total", 1), ("sum", 0):
                (self.folder / "sea.py").write_text(self.RENAMED % name)
                with python_on(self.dir, 0, start + "block.checkpoint(1)") as process:
                    ended, output = process.finish()
                self.assertEqual((ended, "'sum'" in output), (status, status), output)

    def test_nor_one_in_a_library(self):
        def library(name):
            (self.folder / "sea.c").write_text(f'const char* name(void) {{ return "{name}"; }}')
            run("cc", "-shared", "-fPIC", "sea.c", "-o", "libsea.so", cwd=self.folder)
            return self.folder / "libsea.so"

        source = """
            const char* name(void);
            int main(void) {
              fdsm_t* dsm; long sum = 0;
              CHECK(!fdsm_attach(0, &dsm) && !fdsm_restore(dsm, 0) && !fdsm_protect(dsm, name(), &sum, 8));
              return fdsm_checkpoint(dsm, 1) && puts(fdsm_last_error());
            }"""
        command = *self.command(1, "--resume"), c_program(self.folder, source, library("sum"))
        run(*command)
        library("total")
        self.assertIn("has 'sum' of an earlier run", attempt(*command)[1])

    def test_nor_one_whose_name_comes_from_the_input(self):
        code = """
            step = block.restore(); block.protect(open("name").read(), u := numpy.zeros(1))
            u += 1; block.checkpoint(step + 1); print("has", u[0]); sys.exit(3 * (step == 0))
            """
        for option in "--continue", "--resume":
            (self.folder / "name").write_text("sum")
            self.assertIn("has 1.0", self.failed_job(code, "--fresh", ranks=1))
            (self.folder / "name").write_text("total")
            self.assertIn("lacks variable 'total', and has 'sum'", self.failed_job(code, option, ranks=1))
            (self.folder / "name").write_text("sum")
            self.assertIn("has 2.0", self.job(code, "--continue", ranks=1))

    def test_nor_does_it_after_an_earlier_rename_was_refused_and_taken_back(self):
        code = """
            step = block.restore(); block.protect(open("name").read(), u := numpy.zeros(1))
            u += 1; block.checkpoint(step + 1); print("has", u[0]); sys.exit(3)
            """
        for name, words in ("sum", "has 1.0"), ("typo", "lacks variable 'typo', and has"), ("sum", "has 2.0"):
            (self.folder / "name").write_text(name)
            self.assertIn(words, self.failed_job(code, "--continue", ranks=1))
        (self.folder / "name").write_text("total")
        output = self.failed_job(code, "--resume", ranks=1)
        self.assertNotIn("has 1.0", output)
        self.assertIn("lacks variable 'total', and has", output)

    ROUTINES = """
        names, sums = ("rare", "late", "later"), {}
        for name in %s:
            block.protect_later(name)
        for step in range(block.restore() + 1, 5):
            name = names[(step - 1) %% 3]
            if name not in sums:
                sums[name] = numpy.zeros(1); block.protect(name, sums[name])
            sums[name] += step; block.checkpoint(step)
            if step == 1:
                sys.exit(3)
            if step == 2:
                die()
        assert sums["rare"] == 5
        """

    def test_routines_that_are_named_beforehand_may_begin_in_any_run(self):
        self.assertNotIn("Traceback", self.failed_job(self.ROUTINES % "names"))
        self.job(self.ROUTINES % "names", "--continue")

    def test_others_need_the_users_word_once_the_job_has_stopped(self):
        code = self.ROUTINES % "()"
        self.assertNotIn("Traceback", self.failed_job(code))
        for _ in range(2):
            self.assertIn("lacks variable 'late', and has 'rare'", self.failed_job(code, "--continue"))
        self.assertIn("restart 1", self.job(code, "--resume"))

    def test_a_new_name_after_a_restart_of_the_same_run_is_no_rename(self):
        self.job(
            """
            for step in range(block.restore() + 1, 4):
                append(f"phase{step}.py", "pass"); __import__("importlib").invalidate_caches()
                __import__(f"phase{step}")
                block.protect(f"u{step}", bytearray(9)); block.checkpoint(step); die()
            """,
            ranks=1,
        )

    def test_what_only_a_worker_has_registered_refuses_the_ranks_checkpoint(self):
        self.job(
            """
            import subprocess
            def in_worker(call):
                subprocess.run([sys.executable, "-c", "import fdsm; fdsm.attach()." + call], check=True)
            block.keep_file("own"); block.restore()
            in_worker("keep_file('own')"); block.checkpoint(1)
            in_worker("keep_file('log')")
            assert "log was given" in refusal(block.checkpoint, 2)
            block.keep_file("log"); in_worker("protect('u', bytearray(1))")
            assert "'u' was given" in refusal(block.checkpoint, 2)
            """,
            ranks=1,
        )


class Released(ScriptTest):
    def resume(self, code):
        packed = Path(__file__).parent / "golden" / "variables.fdsm.xz"
        (self.folder / "image.fdsm").write_bytes(lzma.decompress(packed.read_bytes()))
        with cluster(self.folder / "c", 5):
            run(FDSM, "load", "--dir", "c", "image.fdsm", cwd=self.folder)
            self.job(code, "--resume")

    def test_one_that_is_renamed_does_not_start_over(self):
        self.resume(
            """
            block.protect("early", early := numpy.zeros(6))
            block.restore(); block.protect("later", u := numpy.zeros(5 + rank, int))
            assert "an earlier run" in refusal(block.checkpoint, 6)
            block.protect("late", u); block.checkpoint(6)
            """
        )

    def test_a_program_may_go_on_to_a_name_that_is_new(self):
        self.resume(
            """
            block.protect_later("early"); block.protect_later("late"); block.restore()
            block.protect("next", numpy.zeros(5 + rank, int)); block.checkpoint(6)
            """
        )

    def test_values_that_were_saved_with_no_form_or_build_come_back(self):
        code = """
            early, ended, late = numpy.zeros((2, 3), order="F"), numpy.zeros(2), numpy.zeros(5 + rank, int)
            block.protect("early", early); block.protect("ended", ended)
            step = block.restore(); block.protect("late", late)
            assert step >= 5 and list(early.flat) == list(range(rank, 6 + rank))
            assert all(late == 7 + rank) and not any(ended)
            if step == 5:
                block.checkpoint(6); die()
            """
        self.resume(code)


class ReleasedFolder(ScriptTest):
    """Version 0.3.0 ran models/released.py, which failed in step 5."""

    def go_on(self, name, *options):
        program = sys.executable, Path(__file__).resolve().parent / "models" / "released.py", name
        command = FDSM, "run", "-n", 2, "--dir", name, *options, "--", *program
        return attempt(*command, cwd=self.folder)

    def unpack(self, name):
        folder = unpack(Path(__file__).parent / "golden" / f"0.3.0-{name}.tar.xz", self.folder / name)
        self.enterContext(cluster(folder))

    def test_early_late_and_carried_variables_come_back(self):
        self.unpack("plain")
        status, output = self.go_on("plain", "--resume")
        self.assertEqual((status, output.count("from step 4 to the right end")), (0, 2), output)

    def test_a_program_that_ends_a_protection_to_resize_goes_on_unchanged(self):
        self.unpack("resizes")
        status, output = self.go_on("resizes", "--resume")
        self.assertEqual((status, "again with --resume" in output), (1, True), output)
        status, output = self.go_on("resizes", "--resume")
        self.assertEqual((status, output.count("from step 4 to the right end")), (0, 2), output)


class Cxx(ScriptTest):
    def test_freed_memory_and_whole_objects(self):
        run(*self.command(2), BUILD / "bin" / "test-moved")

    def test_the_same_with_an_allocator_whose_delete_calls_no_free(self):
        (self.folder / "pool.cpp").write_text(
            """#include <cstddef>
            void operator delete(void*) noexcept {}
            void operator delete(void*, std::size_t) noexcept {}"""
        )
        run("c++", "-shared", "-fPIC", "pool.cpp", "-o", "libpool.so", cwd=self.folder)
        preload = "env", f"LD_PRELOAD={self.folder}/libpool.so"
        run(*self.command(2), *preload, BUILD / "bin" / "test-moved", "whole")

    def test_a_modules_own_delete_is_not_given_to_other_modules(self):
        own = "#include <cstdlib>\nvoid operator delete(void*, std::size_t) noexcept { std::abort(); }"
        other = 'extern "C" void use() { int* volatile cell = new int; delete cell; }'
        for compiler, name, source in ("cc", "own", own), ("c++", "other", other):
            (self.folder / f"{name}.cpp").write_text(source)
            run(compiler, "-shared", "-fPIC", f"{name}.cpp", "-o", f"{name}.so", cwd=self.folder)
        source = """#include <dlfcn.h>
            int main(void) {
              fdsm_t* dsm; long sum = 0;
              CHECK(dlopen("./own.so", RTLD_LAZY));
              void (*use)(void) = dlsym(dlopen("./other.so", RTLD_LAZY), "use");
              CHECK(!fdsm_attach(0, &dsm) && !fdsm_protect(dsm, "sum", &sum, 8) && !fdsm_restore(dsm, 0));
              use();
              return fdsm_detach(dsm);
            }"""
        run(*self.command(1), c_program(self.folder, source), cwd=self.folder)


class Fortran(ScriptTest):
    def test_moved_allocatables_and_wide_strings(self):
        run(*self.command(1), BUILD / "bin" / "test-moved-fortran")

    def test_the_same_when_it_is_built_for_coarrays(self):
        run(*self.command(1), BUILD / "bin" / "test-moved-coarray", "coarrays")


if __name__ == "__main__":
    unittest.main()
