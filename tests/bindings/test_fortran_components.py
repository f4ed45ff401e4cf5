"""Arguments that the compiler itself packs and copies back, or misplaces."""

from known_issue import known_issue
from user import BUILD, FDSM, UserTest, run


class Components(UserTest):
    def lines_of(self, program: str) -> list[str]:
        cluster = "-q", "-n", 2, "--size", "16M", "--durability", "memory", "--dir", self.folder / "c"
        return run(FDSM, "run", *cluster, "--", BUILD / "bin" / program).splitlines()

    def test_a_section_of_a_pointer_to_a_component_is_summed(self):
        from_first, from_second = self.lines_of("fortran_pointer_section_test")
        self.assertEqual(from_first, "3333 2222")
        with known_issue("fortran-component-pointer-section"):
            self.assertEqual(from_second, "3333 1222")

    def test_the_root_of_a_broadcast_is_only_read(self):
        (undone,) = self.lines_of("fortran_component_test")
        self.assertIn(undone, ("0", "1"))
        with known_issue("fortran-component-copied-back"):
            self.assertEqual(undone, "0")
