"""Arguments that the compiler itself packs and copies back, or misplaces."""

from known_issue import known_issue
from user import BUILD, FDSM, UserTest, attempt, run


class Components(UserTest):
    def lines_of(self, program: str) -> list[str]:
        cluster = "-q", "-n", 2, "--size", "16M", "--durability", "memory", "--dir", self.folder / "c"
        return run(FDSM, "run", *cluster, "--", BUILD / "bin" / program).splitlines()

    def test_a_section_of_a_pointer_to_a_component_is_summed(self):
        from_first, from_second = self.lines_of("fortran_pointer_section_test")
        self.assertEqual(from_first, "3333 2222")
        self.assertEqual(from_second, "3333 1222")

    def test_the_root_of_a_broadcast_is_only_read(self):
        (undone,) = self.lines_of("fortran_component_test")
        self.assertIn(undone, ("0", "1"))
        with known_issue("fortran-component-copied-back"):
            self.assertEqual(undone, "0")

    def test_a_transposed_row_of_components_is_written_or_refused(self):
        in_parentheses, bare, _, _ = self.lines_of("fortran_unclear_test")
        self.assertEqual(in_parentheses, "24")
        self.assertEqual(bare, "24")

    def test_sound_arguments_are_taken(self):
        lines = self.lines_of("fortran_refused_test")
        bare, copies = lines[:5], lines[5:]
        self.assertEqual(copies, ["right"] * 3)
        self.assertNotIn("wrong", bare)
        with known_issue("fortran-sound-arguments-refused"):
            self.assertEqual(bare, ["right"] * 5)

    def test_a_get_that_fails_stores_nothing(self):
        cluster = "-q", "-n", 1, "--size", "16M", "--durability", "memory", "--dir", self.folder / "c"
        status, output = attempt(FDSM, "run", *cluster, "--", BUILD / "bin" / "fortran_failed_get_test")
        self.assertIn("whole columns T", output)
        self.assertTrue(status == 0 or "SIGSEGV" in output, output)
        with known_issue("fortran-failed-get-copied-back"):
            self.assertEqual(status, 0)

    def test_a_section_may_be_larger_than_the_stack(self):
        cluster = "-q", "-n", 1, "--size", "16M", "--durability", "memory", "--dir", self.folder / "c"
        program = "sh", "-c", 'ulimit -s 4096; exec "$0"', BUILD / "bin" / "fortran_large_section_test"
        status, output = attempt(FDSM, "run", *cluster, "--", *program)
        self.assertIn("small section", output)
        self.assertTrue(status == 0 or "SIGSEGV" in output, output)
        with known_issue("fortran-section-overruns-stack"):
            self.assertEqual(status, 0)

    def test_an_empty_result_is_put(self):
        _, _, section, result = self.lines_of("fortran_unclear_test")
        self.assertEqual(section, "T")
        with known_issue("fortran-empty-taken-for-assumed-size"):
            self.assertEqual(result, "T")
