"""Arguments that the compiler itself packs and copies back."""

from known_issue import known_issue
from user import BUILD, FDSM, UserTest, run


class Components(UserTest):
    def test_the_root_of_a_broadcast_is_only_read(self):
        cluster = "-q", "-n", 2, "--size", "16M", "--durability", "memory", "--dir", self.folder / "c"
        undone = run(FDSM, "run", *cluster, "--", BUILD / "bin" / "fortran_component_test").strip()
        self.assertIn(undone, ("0", "1"))
        with known_issue("fortran-component-copied-back"):
            self.assertEqual(undone, "0")
