"""An exec, a sync or a detach answers for a process's stores, and for its children's."""

import os
import select
import signal
import subprocess
import sys
import unittest
from pathlib import Path

import fdsm
from known_issue import known_issue
from user import FDSM, UserTest, cluster, run, socket_of

PROGRAM = """
import ctypes, os, sys, time, fdsm
from raw_exec import exec_arguments, raw_exec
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
    elif step == "as-daemon":
        if (parent := os.getpid()) and os.fork() != 0:
            os._exit(0)
        while os.getppid() == parent:
            time.sleep(0.01)
    elif step == "map":
        code = library.fdsm_map(handle, ctypes.byref(ctypes.c_void_p()))
        print({0: "mapped", 4: "fenced"}[code], flush=True)
    elif step == "relative":
        order, orders = os.pipe()
        os.dup2(orders, 200)
        if os.fork() == 0:
            os.read(order, 1)
            assert library.fdsm_attach(socket.encode(), ctypes.byref(handle)) == 0
            print({0: "confirmed", 4: "fenced"}[library.fdsm_sync(handle)], flush=True)
            break
    elif step == "relative-syncs":
        os.write(200, b"!")
        os.wait()
    elif step == "target":
        for kept, end in enumerate((*os.pipe(), *os.pipe()), 200):
            os.dup2(end, kept)
            os.close(end)
        if os.fork() == 0:
            os.close(201)
            os.read(200, 1)
            assert library.fdsm_attach(socket.encode(), ctypes.byref(handle)) == 0
            library.fdsm_sync(handle)
            store()
            ctypes.CDLL(None).prctl(0x59616D61, ctypes.c_long(-1))  # PR_SET_PTRACER_ANY
            os.write(203, b"%d" % os.getpid())
            os.read(200, 1)
            break
    elif step == "target-stores":
        os.write(201, b"!")
        target = int(os.read(202, 20))
    elif step == "put":
        word, pair, one = ctypes.c_uint64(7), ctypes.c_size_t * 2, ctypes.c_long(1)
        here, there = pair(ctypes.addressof(word), 8), pair(0x3000_0000_0008, 8)
        assert library.process_vm_writev(target, here, one, there, one, ctypes.c_long(0)) == 8
        print("put", flush=True)
    elif step == "worker":
        order, orders = os.pipe()
        os.dup2(orders, 200)
        stored, has_stored = os.pipe()
        if os.fork() == 0:
            store()
            os.write(has_stored, b"!")
            os.read(order, 1)
            fdsm.attach(socket).sync()
        os.read(stored, 1)
    elif step == "worker-syncs":
        os.write(200, b"!")
        assert os.WIFSIGNALED(os.wait()[1])
    elif step == "store-again":
        words[0] = 43
    elif step == "read":
        print(fdsm.attach(socket).read(0, 1)[0], flush=True)
    elif step == "leave":
        assert library.fdsm_detach(handle) == 0
    elif step == "close":
        os.closerange(3, 1000)
    elif step == "exec":
        os.execv(sys.executable, rest)
    elif step == "failed-exec":
        assert ctypes.CDLL(None).execl(b"/", b"/", None) == -1
    elif step == "raw-exec":
        raw_exec([sys.executable, *rest[1:]])
    elif step == "exec-by-number":
        ctypes.CDLL(None).syscall(ctypes.c_long(59), *exec_arguments([sys.executable, *rest[1:]]))
    elif step == "spawn":
        os._exit(os.waitpid(os.posix_spawn(sys.executable, rest, os.environ), 0)[1])
    elif step == "move":
        socket = socket.replace("node-0", "node-2")
    elif step == "pause":
        print("stored", flush=True)
        input()
    elif step == "elsewhere":
        code = library.fdsm_attach(socket.replace("node-0", "node-2").encode(), ctypes.byref(handle))
        print({0: "attached", 1: "refused"}[code], flush=True)
    else:
        code = getattr(library, f"fdsm_{step}")(handle)
        print({0: "confirmed", 4: "fenced"}.get(code, "failed"), flush=True)
os._exit(0)
"""


def nothing(nodes: Path) -> None:
    pass


def restore(nodes: Path) -> None:
    with fdsm.attach(socket_of(nodes, 1)) as other:
        other.restore()


def restart(nodes: Path) -> None:
    node = os.pidfd_open(int((nodes / "node-0" / "pid").read_text().split()[0]))
    signal.pidfd_send_signal(node, signal.SIGKILL)
    select.select([node], [], [])
    os.close(node)
    run(FDSM, "cluster", "up", "--dir", nodes)


class Detach(UserTest):
    def answer(self, steps: str, meanwhile=restore) -> str:
        """`meanwhile` runs at the pause, or else before the last step."""
        *first, last = steps.split()
        words = [*first, last] if "pause" in first else [*first, "pause", last]
        with cluster(self.folder / f"cluster-{len(list(self.folder.iterdir()))}", nodes=5) as nodes:
            with fdsm.attach(socket_of(nodes, 1)) as other:
                other.checkpoint(1)
            command = sys.executable, "-c", PROGRAM, str(socket_of(nodes, 0)), *words
            pipe = subprocess.PIPE
            with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as program:
                assert program.stdout is not None
                self.assertEqual(program.stdout.readline(), "stored\n")
                meanwhile(nodes)
                answers = program.communicate("\n")[0].split()
                killed = abs(program.returncode) == signal.SIGKILL  # A parent passes its child's on.
                return " ".join(answers or ["killed"] * killed)

    def expect_answered_for(self, steps: str) -> None:
        self.assertEqual([self.answer(steps, act) for act in (nothing, restore)], ["confirmed", "fenced"])

    def test_after_an_exec(self) -> None:
        self.expect_answered_for("store raw-exec attach detach")

    def test_in_a_parent_with_no_mapping(self) -> None:
        self.expect_answered_for("attach fork detach")

    def test_in_a_parent_after_its_exec(self) -> None:
        self.expect_answered_for("attach fork raw-exec attach sync")
        self.expect_answered_for("attach fork raw-exec raw-exec attach detach")

    def test_in_a_child_that_closes_its_descriptors_before_an_exec(self) -> None:
        self.expect_answered_for("store in-child store-again close raw-exec attach detach")

    def test_in_a_parent_that_does_so(self) -> None:
        self.expect_answered_for("attach fork close raw-exec attach sync")

    def test_an_exec_confirms_the_stores_so_that_any_node_may_follow(self) -> None:
        for steps in "store", "store in-child store-again close", "attach fork", "attach fork close":
            self.assertEqual(self.answer(f"{steps} exec close pause move attach sync"), "confirmed")
        self.assertEqual(self.answer("store exec elsewhere", nothing), "attached")
        self.assertEqual(self.answer("store failed-exec pause attach sync"), "confirmed")

    def test_and_they_are_saved_before_the_next_program_runs(self) -> None:
        self.assertEqual(self.answer("store exec pause read", restart), "42")

    def test_or_else_it_ends_the_process(self) -> None:
        for steps in "store", "store in-child store-again close", "attach fork", "attach fork close":
            self.assertEqual(self.answer(f"{steps} pause exec move attach sync"), "killed")
        self.assertEqual(self.answer("store pause exec-by-number move attach sync"), "killed")
        self.assertEqual(self.answer("attach fork pause exec move attach sync", restart), "killed")
        self.assertEqual(self.answer("attach worker pause worker-syncs exec attach sync"), "killed")

    def test_but_not_one_that_has_been_told_of_the_loss(self) -> None:
        self.assertEqual(self.answer("attach fork pause sync exec move attach sync"), "fenced confirmed")

    def test_nor_a_child_that_has_only_its_parents_stores(self) -> None:
        self.assertEqual(self.answer("store in-child pause exec move attach sync"), "confirmed")

    def test_a_member_answers_for_what_relatives_store_after_its_exec(self) -> None:
        steps = "attach target exec target-stores pause attach sync"
        self.assertEqual([self.answer(steps, act) for act in (nothing, restore)], ["confirmed", "fenced"])

    def test_another_node_answers_for_a_process_that_has_closed_its_files_before_a_raw_exec(self) -> None:
        answer = self.answer("attach fork close raw-exec pause move attach sync")
        self.assertIn(answer, ("fenced", "confirmed"))
        with known_issue("exec-loses-family"):
            self.assertEqual(answer, "fenced")

    def test_unless_it_answers_for_nobody(self) -> None:
        for steps in "attach leave", "store in-child", "attach fork leave":
            self.assertEqual(self.answer(f"{steps} close exec move attach sync"), "confirmed")
        self.assertEqual(self.answer("store in-child close raw-exec attach sync"), "confirmed")

    def test_a_restart_is_told_in_a_family_that_has_closed_its_file(self) -> None:
        steps = "attach as-daemon close attach fork pause attach sync attach detach elsewhere"
        self.assertEqual(self.answer(steps, restart), "fenced confirmed attached")

    def test_a_loss_is_not_told_by_ending_a_child_that_maps(self) -> None:
        self.assertEqual(self.answer("store worker raw-exec pause worker-syncs attach sync"), "fenced")

    def test_nor_by_fencing_a_handle_that_makes_no_call(self) -> None:
        steps = "attach worker pause worker-syncs"
        self.assertEqual(self.answer(f"{steps} detach elsewhere"), "fenced attached")
        self.assertEqual(self.answer(f"{steps} attach sync attach sync"), "fenced confirmed")
        answers = self.answer(f"{steps} raw-exec attach map attach map sync")
        self.assertEqual(answers, "fenced mapped confirmed")
        self.assertEqual(self.answer(f"{steps} sync attach sync"), "fenced confirmed")

    def test_one_that_has_stored_is_told_although_its_relative_was(self) -> None:
        steps = "attach relative store raw-exec pause relative-syncs"
        self.assertEqual(self.answer(f"{steps} attach sync attach sync"), "fenced fenced confirmed")
        self.assertEqual(self.answer(f"{steps} attach detach", restart), "fenced fenced")
        self.assertEqual(self.answer(f"{steps} attach sync", nothing), "confirmed confirmed")

    def test_so_is_one_that_has_not_and_only_once(self) -> None:
        steps = "attach relative fork raw-exec pause relative-syncs"
        for between in "", "raw-exec", "attach in-child attach raw-exec":
            answers = self.answer(f"{steps} attach sync {between} attach sync")
            self.assertEqual(answers, "fenced fenced confirmed")
        self.assertEqual(self.answer(f"{steps} move attach detach", restart), "fenced fenced")
        self.assertEqual(self.answer(f"{steps} attach in-child attach sync"), "fenced fenced")

    def test_nor_does_its_handle_on_the_lost_node_confirm_anything(self) -> None:
        steps = "attach relative fork pause relative-syncs detach"
        self.assertEqual(self.answer(steps, restart), "fenced failed")

    def test_nor_does_it_write_to_that_relatives_block_before_it_is_told(self) -> None:
        steps = "attach target store raw-exec pause target-stores attach put attach sync"
        self.assertEqual(self.answer(steps, nothing), "put confirmed")
        self.assertEqual(self.answer(steps), "killed")

    def test_a_process_that_has_detached_and_closed_the_file_goes_on(self) -> None:
        self.expect_answered_for("attach leave close store raw-exec attach sync")

    def test_another_node_is_refused_after_an_exec(self) -> None:
        self.assertEqual(self.answer("store raw-exec elsewhere", nothing), "refused")
        self.assertEqual(self.answer("attach fork raw-exec elsewhere", nothing), "refused")
        self.assertEqual(self.answer("attach raw-exec elsewhere", nothing), "attached")

    def test_a_spawned_program_is_of_no_family(self) -> None:
        self.assertEqual(self.answer("store spawn elsewhere"), "attached")
        self.assertEqual(self.answer("store spawn attach sync"), "confirmed")

    def test_so_is_that_of_a_child_which_has_not_used_the_block(self) -> None:
        self.assertEqual(self.answer("store in-child raw-exec elsewhere"), "attached")
        self.assertEqual(self.answer("store in-child store-again raw-exec elsewhere"), "refused")

    def test_a_child_that_was_forked_before_the_first_attach_answers_for_itself(self) -> None:
        self.assertEqual(self.answer("fork attach sync"), "confirmed")
        self.assertEqual(self.answer("fork raw-exec attach sync"), "confirmed")
        self.expect_answered_for("in-child store raw-exec attach sync")


if __name__ == "__main__":
    unittest.main()
