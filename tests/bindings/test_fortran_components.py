"""Arguments that the compiler might pack and copy back, or misplace."""

import os

from known_issue import known_issue
from user import BUILD, FDSM, UserTest, attempt, run


class Components(UserTest):
    def lines_of(self, program: str, *wrapper: str) -> list[str]:
        cluster = "-q", "-n", 2, "--size", "16M", "--durability", "memory", "--dir", self.folder / "c"
        lines = run(FDSM, "run", *cluster, "--", *wrapper, BUILD / "bin" / program).splitlines()
        # On a busy machine the launcher may rightly name a rank that lacks a processor.
        return [line for line in lines if "holds the others up: it is a straggler" not in line]

    def test_the_root_of_a_broadcast_is_only_read(self):
        self.assertEqual(self.lines_of("fortran_component_test"), ["0"])

    def test_a_transposed_row_of_components_is_written_or_refused(self):
        in_parentheses, bare, _, _ = self.lines_of("fortran_unclear_test")
        self.assertEqual(in_parentheses, "24")
        self.assertEqual(bare, "24")

    def test_unclear_arguments_are_refused_and_their_copies_taken(self):
        self.assertEqual(self.lines_of("fortran_refused_test"), ["refused"] * 5 + ["right"] * 3)

    def test_a_get_that_fails_stores_nothing(self):
        self.assertEqual(self.lines_of("fortran_failed_get_test"), ["whole columns T"] * 2)

    def test_a_refused_broadcast_of_components_should_store_nothing(self):
        program = BUILD / "bin/fortran_put_back_test"
        status, output = attempt(FDSM, "run", "-n", 1, "--size", "16M", "--", program)
        self.assertIn("attached", output)
        with known_issue("fortran-refused-copy-is-put-back"):
            self.assertEqual(status, 0)

    def test_a_section_may_be_larger_than_the_stack(self):
        lines = self.lines_of("fortran_large_section_test", "sh", "-c", 'ulimit -s 4096; exec "$0"')
        self.assertEqual(lines, ["small section"] * 2)

    def test_an_empty_result_is_put(self):
        _, _, section, result = self.lines_of("fortran_unclear_test")
        self.assertEqual(section, "T")
        with known_issue("fortran-empty-taken-for-assumed-size"):
            self.assertEqual(result, "T")


class Protected(UserTest):
    def test_each_variable_comes_back_or_is_refused(self):
        output = run(FDSM, "run", "-q", "-n", 1, "--size", "16M", "--", BUILD / "bin/fortran_protected_test")
        results = dict(line.split(": ", 1) for line in output.splitlines())
        for name in "module", "allocatable", "section", "fixed", "component":
            self.assertEqual(results[name], "right", name)
        for name in "growing", "nested", "row":
            self.assertRegex(results[name], "^refused: .* has allocatable components")
        self.assertRegex(results["few"], "^refused: .* components such as p%x")
        self.assertRegex(results["many"], "^refused: .* (components such as p%x|has been freed)")
        if int(os.environ["GFORTRAN_MAJOR"]) < 14:
            self.assertEqual(results["local"], "right")
            return
        self.assertRegex(results["local"], r"^right|give that as u\(:\)")
        with known_issue("fortran-local-taken-for-copy"):
            self.assertEqual(results["local"], "right")
