"""A name's bytes keep their place and meaning, or else the call is refused."""

import lzma
import sys
import textwrap
import unittest
from pathlib import Path

from c_program import c_program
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

    def test_a_finished_phase_does_not_drop_the_value_of_a_later_one(self):
        self.job(
            """
            def phase(step):
                block.protect("sums", sums := numpy.zeros(9))
                if step:
                    sums += step; block.checkpoint(step)
                block.unprotect("sums")
                return sums[0]
            block.restore(); phase(1)
            assert block.restore() == 1 and phase(0) == 1 and phase(2) == 2
            assert block.restore() == 2 and phase(0) == 2
            assert "a name of its own" in refusal(phase, 3)
            block.checkpoint(2); block.restore()
            assert phase(3) == 5
            """,
            ranks=1,
        )

    def test_nor_does_one_that_was_short_or_has_changed_it_or_had_another_size(self):
        self.job(
            """
            def phase(name, first, step=0, size=9):
                block.protect(name, u := numpy.full(size, first))
                if step:
                    u += 1; block.checkpoint(step)
                u *= 1 + (name == "changed"); block.unprotect(name)
            block.restore()
            for step, name in enumerate(("short", "changed", "resized"), 1):
                for restarted in False, True:
                    phase(name, 100)
                    if name == "resized":
                        phase(name, 200, size=5)
                    if restarted:
                        assert "a name of its own" in refusal(phase, name, 300)
                    else:
                        phase(name, 300, step); block.restore()
            """,
            ranks=1,
        )

    def test_nor_one_from_whose_result_the_next_begins(self):
        self.job(
            """
            block.restore(); u = numpy.zeros(9)
            block.protect("u", u); block.unprotect("u"); u += 1000
            block.protect("u", u); u += 1; block.checkpoint(25); block.unprotect("u")
            block.restore(); block.protect("u", u); block.unprotect("u"); u += 1000
            assert "a name of its own" in refusal(block.protect, "u", u)
            """,
            ranks=1,
        )

    def test_a_resized_array_that_begins_as_zeros_each_time_goes_on_after_a_kill(self):
        self.job(
            """
            step = block.restore(); block.protect("u", u := numpy.zeros(9 if step + rank else 8))
            for step in range(step + 1, 4):
                u += 1; block.unprotect("u"); block.protect("u", new := numpy.zeros(9))
                new[:] = u[0]; u = new; block.checkpoint(step)
                if step == 2:
                    die()
            assert all(u == 3)
            """
        )

    def test_a_phase_cannot_take_the_name_of_one_that_was_saved_at_its_end(self):
        self.job(
            """
            block.restore(); block.protect("u", u := numpy.zeros(9))
            u += 1; block.checkpoint(1); block.unprotect("u")
            assert "a name of its own" in refusal(block.protect, "u", numpy.zeros(9))
            block.protect("u", moved := u.copy())
            """,
            ranks=1,
        )

    def test_it_can_if_that_one_has_made_a_step_since(self):
        self.job(
            """
            block.restore(); block.protect("u", u := numpy.zeros(9))
            u += 1; block.checkpoint(step := 1)
            while block.checkpoint_due(step := step + 1):
                block.step(step)
            block.step(step); block.unprotect("u"); block.protect("u", u := numpy.zeros(9))
            assert not any(u)
            """,
            ranks=1,
        )

    def test_a_run_that_has_ended_at_the_very_end_of_a_phase(self):
        start = "block.restore(); block.protect('u', u := numpy.zeros(9)); "
        self.job(start + "u += 1; block.checkpoint(1); block.unprotect('u')", ranks=1)
        output = self.job(start + "print('begins with', u[0])", "--resume", ranks=1)
        with known_issue("phases-share-a-name"):
            self.assertIn("begins with 0", output)

    def test_a_sum_that_begins_anew_before_a_restarts_first_checkpoint(self):
        output = self.job(
            """
            def month(step=0):
                block.protect("sum", total := numpy.zeros(9)); total += 1
                if step:
                    block.checkpoint(step); total += 1
                block.unprotect("sum")
            block.restore(); month(); month(7); month()
            assert block.restore() == 7
            month()
            try:
                month(14); print("goes on")
            except fdsm.Invalid as error:
                assert "a name of its own" in str(error)
            """,
            ranks=1,
        )
        with known_issue("monthly-sum-refused"):
            self.assertIn("goes on", output)

    def test_a_variable_that_is_made_anew_in_each_step_is_no_phase(self):
        self.job(
            """
            block.protect("u", u := numpy.zeros(9)); block.restore(); block.protect("v", v := numpy.zeros(9))
            for step in 1, 2, 3:
                block.unprotect("u"); block.protect("u", u := u + 1); u += 1
                block.unprotect("v"); block.protect("v", v := v + 2)
                block.checkpoint(step); block.restore()
            assert all(u == 6) and all(v == 6)
            """,
            ranks=1,
        )

    def test_nor_is_a_resized_one_whose_size_happens_to_stay(self):
        self.job(
            """
            step = block.restore(); block.protect("u", u := numpy.zeros(9 if step else 8))
            for step in range(step + 1, 7):
                block.unprotect("u"); block.protect("u", u := numpy.resize(u, 9) + 1); u += 1
                block.checkpoint(step)
                if step == 3:
                    die()
            assert all(u == 12)
            """,
            ranks=1,
        )

    def test_nor_is_state_that_is_packed_for_each_checkpoint(self):
        self.job(
            """
            for step in 1, 3:
                block.unprotect("packed"); block.restore(); block.protect("packed", bytearray(1))
                block.checkpoint(step)
                block.unprotect("packed"); block.protect("packed", bytearray([step]))
                block.checkpoint(step + 1)
            """,
            ranks=1,
        )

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
        self.assertIn("has 'sum' of another build", attempt(*command)[1])

    def test_a_rename_in_the_programs_input(self):
        code = """
            block.restore(); block.protect(open("name").read(), bytearray(9))
            try:
                block.checkpoint(1)
            except fdsm.Invalid:
                print("refused"); block.unprotect("sum")
            """
        for name in "sum", "total":
            (self.folder / "name").write_text(name)
            output = self.job(code, "--resume", ranks=1)
        with known_issue("rename-in-the-input"):
            self.assertIn("refused", output)

    def test_the_next_phase_of_the_same_program_is_no_rename(self):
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
            assert "another build" in refusal(block.checkpoint, 6)
            block.protect("late", u); block.checkpoint(6)
            """
        )

    def test_the_same_program_may_go_on_to_a_name_that_is_new(self):
        code = """
            if not first_time("run"):
                block.restore(); block.protect("next", numpy.zeros(5 + rank, int)); block.checkpoint(6)
            """
        self.job(code)
        self.resume(code)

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


class Cxx(ScriptTest):
    def test_freed_memory_and_whole_objects(self):
        run(*self.command(2), BUILD / "bin" / "test-moved")


class Fortran(ScriptTest):
    def test_moved_allocatables_and_wide_strings(self):
        run(*self.command(1), BUILD / "bin" / "test-moved-fortran")

    def test_the_same_when_it_is_built_for_coarrays(self):
        run(*self.command(1), BUILD / "bin" / "test-moved-coarray", "coarrays")


if __name__ == "__main__":
    unittest.main()
