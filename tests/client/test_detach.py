"""A detach answers for the stores that a process made before an exec, and for its children's."""

import subprocess
import sys
import unittest

import fdsm
from user import UserTest, cluster, socket_of

PROGRAM = """
import ctypes, os, subprocess, sys, fdsm
socket, *steps = sys.argv[1:]
library, handle = ctypes.CDLL("libfdsm.so.0"), ctypes.c_void_p()  # Block.close would sync first.
def store():
    global words
    words = fdsm.attach(socket).map()
    words[0] = 42
for done, step in enumerate(steps, 1):
    rest = [*sys.orig_argv[: -len(steps)], *steps[done:]]
    if step == "attach":
        assert library.fdsm_attach(socket.encode(), ctypes.byref(handle)) == 0
    elif step == "store":
        store()
    elif step == "fork":
        if os.fork() == 0:
            store()
            os._exit(0)
        assert os.wait()[1] == 0
    elif step == "in-child":
        if os.fork() != 0:
            os._exit(os.wait()[1])
    elif step == "store-again":
        words[0] = 43
    elif step == "close":
        os.closerange(3, 1000)
    elif step == "exec":
        os.execv(sys.executable, rest)
    elif step == "spawn":
        os._exit(os.waitpid(os.posix_spawn(sys.executable, rest, os.environ), 0)[1])
    else:
        print("stored", flush=True)
        input()
        if step == "elsewhere":
            code = library.fdsm_attach(socket.replace("node-0", "node-2").encode(), ctypes.byref(handle))
            print({0: "attached", 1: "refused"}[code], flush=True)
        else:
            print({0: "confirmed", 4: "fenced"}[getattr(library, f"fdsm_{step}")(handle)], flush=True)
        os._exit(0)
"""


class Detach(UserTest):
    def answer(self, steps: str, restore: bool = True) -> str:
        with cluster(self.folder / f"cluster-{len(list(self.folder.iterdir()))}", nodes=5) as nodes:
            with fdsm.attach(socket_of(nodes, 1)) as other:
                other.checkpoint(1)
                command = sys.executable, "-c", PROGRAM, str(socket_of(nodes, 0)), *steps.split()
                pipe = subprocess.PIPE
                with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as program:
                    assert program.stdout is not None
                    self.assertEqual(program.stdout.readline(), "stored\n")
                    if restore:
                        other.restore()
                    return program.communicate("\n")[0].strip()

    def expect_answered_for(self, steps: str) -> None:
        self.assertEqual([self.answer(steps, restore) for restore in (False, True)], ["confirmed", "fenced"])

    def test_after_an_exec(self) -> None:
        self.expect_answered_for("store exec attach detach")

    def test_in_a_parent_with_no_mapping(self) -> None:
        self.expect_answered_for("attach fork detach")

    def test_in_a_parent_after_its_exec(self) -> None:
        self.expect_answered_for("attach fork exec attach sync")
        self.expect_answered_for("attach fork exec exec attach detach")

    def test_in_a_child_that_closes_its_descriptors_before_an_exec(self) -> None:
        self.expect_answered_for("store in-child store-again close exec attach detach")

    def test_another_node_is_refused_after_an_exec(self) -> None:
        self.assertEqual(self.answer("store exec elsewhere", False), "refused")
        self.assertEqual(self.answer("attach fork exec elsewhere", False), "refused")
        self.assertEqual(self.answer("attach exec elsewhere", False), "attached")

    def test_a_spawned_program_is_of_no_family(self) -> None:
        self.assertEqual(self.answer("store spawn elsewhere"), "attached")
        self.assertEqual(self.answer("store spawn attach sync"), "confirmed")

    def test_so_is_that_of_a_child_which_has_not_used_the_block(self) -> None:
        self.assertEqual(self.answer("store in-child exec elsewhere"), "attached")
        self.assertEqual(self.answer("store in-child store-again exec elsewhere"), "refused")

    def test_a_child_that_was_forked_before_the_first_attach_answers_for_itself(self) -> None:
        self.assertEqual(self.answer("fork attach sync"), "confirmed")
        self.assertEqual(self.answer("fork exec attach sync"), "confirmed")
        self.expect_answered_for("in-child store exec attach sync")


if __name__ == "__main__":
    unittest.main()
