"""A load comes before or after a lock's section, and never inside it."""

import fdsm
import numpy as np
import test_whole_loads
from user import python_on, socket_of


class Sections(test_whole_loads.Loads):
    def setUp(self):
        super().setUp()
        np.save(self.folder / "ones.npy", np.ones(test_whole_loads.BYTES, "u1"))
        self.fdsm("load", "--array", "ice", "ones.npy")
        self.fdsm("dump", "image")
        self.block = self.enterContext(fdsm.attach(socket_of(self.cluster, 3)))

    def test_it_is_refused_while_one_lasts_and_changes_nothing(self):
        with self.block.lock(7):
            self.block.write(0, b"\2")
            for words in ["image"], ["--array", "ice", "ones.npy"]:
                self.refused("lock 7", "load", "--timeout", "5s", *words)
            self.block.write(1, b"\2")
        with self.block.lock(7):
            self.assertEqual(self.block.read(0, 2), b"\2\2")
        self.fdsm("load", "image")
        with self.block.lock(7):
            self.assertEqual(self.block.read(0, 2), b"\1\1")

    def test_none_begins_during_it(self):
        with self.stopped("load", "--array", "ice", "ones.npy", read=1) as load:
            self.block.set_timeout(1)
            self.assertRaises((fdsm.Unavailable, fdsm.Unknown), self.block.lock(7).acquire)
            self.block.set_timeout(None)
            with python_on(self.cluster, 4, "print('asks'); block.lock(7).acquire()") as waiter:
                waiter.await_line("asks")
                self.assertEqual(self.go_on(load)[0], 0)
                self.assertEqual(waiter.finish()[0], 0)

    def test_a_dead_holder_does_not_hold_it_up_and_is_still_told_of(self):
        with python_on(self.cluster, 4, "block.lock(7).acquire(); os._exit(0)") as holder:
            holder.finish()
        self.fdsm("load", "--array", "ice", "ones.npy")
        lock = self.block.lock(7)
        self.assertRaises(fdsm.HolderDied, lock.acquire)
        lock.release()
