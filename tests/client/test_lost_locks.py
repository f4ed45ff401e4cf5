"""A process that has lost a lock gets nothing accepted through a new handle, until it has been told."""

import ctypes
import os
import signal

import fdsm
from user import UserTest, cluster, python_on, socket_of

OK, UNAVAILABLE, FENCED = 0, 2, 4


class LostLocks(UserTest):
    def setUp(self):
        super().setUp()
        self.dir = self.enterContext(cluster(self.folder / "cluster", nodes=5))
        self.library = ctypes.CDLL("libfdsm.so.0")
        self.node = int((self.dir / "node-0" / "pid").read_text())
        self.holder = self.attach(0)
        self.assertEqual(self.library.fdsm_lock(self.holder, 1), OK)

    def attach(self, node):
        handle = ctypes.c_void_p()
        # Another node is refused until the library has seen the end of the first.
        while self.library.fdsm_attach(bytes(socket_of(self.dir, node)), ctypes.byref(handle)) != OK:
            pass
        self.addCleanup(self.library.fdsm_detach, handle)
        return handle

    def add(self, handle):
        return self.library.fdsm_fetch_add(handle, ctypes.c_uint64(0), ctypes.c_uint64(1), None)

    def another_takes_the_lock(self, node):
        with python_on(self.dir, node, "with block.lock(1, repair=lambda: None): pass") as other:
            self.assertEqual(other.finish(), (0, ""))

    def lose_it_in_a_pause(self):
        os.kill(self.node, signal.SIGSTOP)
        self.another_takes_the_lock(1)
        os.kill(self.node, signal.SIGCONT)
        self.another_takes_the_lock(0)

    def test_a_new_handle_is_fenced_and_the_one_after_it_works(self):
        self.lose_it_in_a_pause()
        self.assertEqual(self.add(self.attach(0)), FENCED)
        self.assertEqual(self.add(self.attach(0)), OK)

    def test_a_new_handle_gets_no_mapping(self):
        self.lose_it_in_a_pause()
        with self.assertRaises(fdsm.Fenced), fdsm.attach(socket_of(self.dir)) as block:
            block.map()

    def test_the_same_holds_on_another_node_once_its_own_is_gone(self):
        os.kill(self.node, signal.SIGKILL)
        self.another_takes_the_lock(1)
        self.assertEqual(self.add(self.attach(2)), FENCED)

    def test_the_same_holds_after_anothers_restore(self):
        with python_on(self.dir, 1, "block.checkpoint(1); block.restore()") as other:
            self.assertEqual(other.finish(), (0, ""))
        self.another_takes_the_lock(0)
        self.assertEqual(self.add(self.attach(0)), FENCED)

    def test_one_that_has_left_its_section_is_not_fenced(self):
        os.kill(self.node, signal.SIGKILL)
        self.another_takes_the_lock(1)
        self.assertEqual(self.library.fdsm_unlock(self.holder, 1), UNAVAILABLE)
        self.assertEqual(self.add(self.attach(2)), OK)
