"""A detach answers for the stores that a process made before an exec, and for its children's."""

import subprocess
import sys
import unittest

import fdsm
from known_issue import known_issue
from user import UserTest, cluster, socket_of

PROGRAM = """
import ctypes, os, sys, fdsm
socket, how = sys.argv[1:]
if how == "exec" or (how == "fork" and os.fork() == 0):
    block = fdsm.attach(socket)
    words = block.map()
    words[0] = 42
    if how == "fork":
        os._exit(0)
    os.execv(sys.executable, [*sys.orig_argv[:-1], "again"])
if how == "fork":
    os.wait()
library, handle = ctypes.CDLL("libfdsm.so.0"), ctypes.c_void_p()  # Block.close would sync first.
assert library.fdsm_attach(socket.encode(), ctypes.byref(handle)) == 0
print("stored", flush=True)
input()
print({0: "confirmed", 4: "fenced"}[library.fdsm_detach(handle)])
"""

PARENT = """
import ctypes, os, sys, fdsm
socket, *steps = sys.argv[1:]
library, handle = ctypes.CDLL("libfdsm.so.0"), ctypes.c_void_p()
for done, step in enumerate(steps, 1):
    if step == "attach":
        assert library.fdsm_attach(socket.encode(), ctypes.byref(handle)) == 0
    elif step == "fork":
        if os.fork() == 0:
            block = fdsm.attach(socket)
            words = block.map()
            words[0] = 42
            os._exit(0)
        assert os.wait()[1] == 0
    elif step == "exec":
        os.execv(sys.executable, [*sys.orig_argv[: -len(steps)], *steps[done:]])
    else:
        print("stored", flush=True)
        input()
        print({0: "confirmed", 4: "fenced"}[getattr(library, f"fdsm_{step}")(handle)])
"""


class Detach(UserTest):
    def detach(self, how: str, restore: bool) -> str:
        return self.answer(PROGRAM, how, restore)

    def answer(self, code: str, steps: str, restore: bool = True) -> str:
        with cluster(self.folder / f"cluster-{len(list(self.folder.iterdir()))}", nodes=5) as nodes:
            with fdsm.attach(socket_of(nodes, 1)) as other:
                other.checkpoint(1)
                command = sys.executable, "-c", code, str(socket_of(nodes, 0)), *steps.split()
                pipe = subprocess.PIPE
                with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as program:
                    assert program.stdout is not None
                    self.assertEqual(program.stdout.readline(), "stored\n")
                    if restore:
                        other.restore()
                    answer = program.communicate("\n")[0].strip()
                    self.assertIn(answer, ("confirmed", "fenced"))
                    return answer

    def test_after_an_exec(self) -> None:
        self.assertEqual([self.detach("exec", restore) for restore in (False, True)], ["confirmed", "fenced"])

    def test_in_a_parent_with_no_mapping(self) -> None:
        self.assertEqual([self.detach("fork", restore) for restore in (False, True)], ["confirmed", "fenced"])

    def test_in_a_parent_after_its_exec(self) -> None:
        self.assertEqual(self.answer(PARENT, "attach fork exec attach sync"), "fenced")
        answer = self.answer(PARENT, "attach fork exec attach detach")
        with known_issue("detach-after-exec-skips-child"):
            self.assertEqual(answer, "fenced")

    def test_a_sync_in_a_parent_that_first_attaches_after_its_exec(self) -> None:
        self.assertEqual(self.answer(PARENT, "fork attach sync"), "fenced")
        answer = self.answer(PARENT, "fork exec attach sync")
        with known_issue("first-attach-after-exec"):
            self.assertEqual(answer, "fenced")


if __name__ == "__main__":
    unittest.main()
