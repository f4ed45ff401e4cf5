"""Pairs of programs that give the library the same calls and bytes, and need different answers.

The first of each pair follows the manual, so no rule may help the second at its cost.
See journal/programs-that-look-alike.md.
"""

import textwrap

from scripts import ScriptTest

TRACING = """
import weakref
places = []
def place_of(array):
    if not any(known() is array for known in places):
        places.append(weakref.ref(array))
    return [known() is array for known in places].index(True)
class Traced:
    def __init__(self):
        self.handle, self.arrays = fdsm.attach(), {}
    def __getattr__(self, call):
        def traced(*arguments):
            self.arrays.update([arguments] if call == "protect" else [])
            seen = {name: (place_of(array), list(array)) for name, array in self.arrays.items()}
            append(f"{twin}-{rank}", f"{call} {arguments[:1]} {seen}\\n")
            return getattr(self.handle, call)(*arguments)
        return traced
twin, dsm = open("twin").read(), Traced()
is_first = twin == "first"
def result(found, needed):
    append(f"{twin}-result", f"{found} {found == needed}\\n")
"""


class Twins(ScriptTest):
    def compare(self, code):
        for twin in "first", "second":
            (self.folder / "twin").write_text(twin)
            for _ in range(2):
                self.job(TRACING + textwrap.dedent(code), "--resume", ranks=1, folder=twin)
        self.assertEqual(self.text("first-0"), self.text("second-0"))
        self.assertEqual(self.text("first-result").split()[-1], "True")
        self.assertEqual(self.text("second-result").split()[-1], "False")

    def test_levels_that_are_chosen_by_the_step_or_swapped(self):
        self.compare(
            """
            u, v = levels = numpy.ones(1), numpy.zeros(1)
            dsm.protect("a", u); dsm.protect("b", v)
            if dsm.restore() == 0:
                v[:] = u + 1; u, v = v, u; dsm.checkpoint(1)
            result((levels[1] if is_first else u)[0], 2)
            """
        )

    def test_a_run_that_is_extended_or_the_next_member(self):
        self.compare(
            """
            step = dsm.restore(); dsm.protect("u", u := numpy.zeros(1))
            u += 1; dsm.checkpoint(step + 1); dsm.unprotect("u")
            result(u[0], step + 1 if is_first else 1)
            """
        )
