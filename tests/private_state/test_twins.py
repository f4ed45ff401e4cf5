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
    def compare(self, code, runs=2, ranks=1):
        for twin in "first", "second":
            (self.folder / "twin").write_text(twin)
            (self.folder / "window").write_bytes(bytes(8))
            for _ in range(runs):
                self.job(TRACING + textwrap.dedent(code), "--resume", ranks=ranks, folder=twin)
        for rank in range(ranks):
            self.assertEqual(self.text(f"first-{rank}"), self.text(f"second-{rank}"))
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

    def test_a_work_buffer_or_a_live_variable_in_a_new_handle(self):
        code = """
            dsm.restore(); dsm.protect("u", u := numpy.zeros(1)); u += 1; dsm.checkpoint(1); dsm.close()
            u += 1; Traced().protect("u", u)
            result(u[0], 1 if is_first else 2)
            """
        self.compare(code, runs=1)

    def test_a_run_that_is_extended_or_the_next_member(self):
        self.compare(
            """
            step = dsm.restore(); dsm.protect("u", u := numpy.zeros(1))
            u += 1; dsm.checkpoint(step + 1); dsm.unprotect("u")
            result(u[0], step + 1 if is_first else 1)
            """
        )

    def test_the_next_phases_name_or_a_new_one_for_the_old_variable(self):
        self.compare(
            """
            step = dsm.restore(); dsm.protect(f"u{step}", u := numpy.zeros(1))
            u += 1; dsm.checkpoint(step + 1); dsm.close()
            result(u[0], 1 if is_first else step + 1)
            """
        )

    def test_first_values_from_another_rank_or_its_put(self):
        code = """
            halo = numpy.memmap("window", "i8"); step = dsm.restore()
            if rank == 1:
                halo[0] = 7
            dsm.barrier()
            if rank == 0:
                dsm.protect("halo", halo); result(halo[0], 8 if is_first else 7); halo += 1
            dsm.checkpoint(step + 1)
            """
        self.compare(code, ranks=2)
