"""Outside a job, the library tells a checkpoint that is made again after a timeout from a new one."""

import os
import signal
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

import fdsm
from user import UserTest, cluster, python_on, socket_of


class GivenUp(UserTest):
    def setUp(self) -> None:
        super().setUp()
        self.cluster = self.enterContext(cluster(self.folder / "cluster", nodes=5))
        self.block = self.attach(0)
        self.block.write(0, b"1")
        self.block.checkpoint(1)

    def attach(self, node: int) -> fdsm.Block:
        return self.enterContext(fdsm.attach(socket_of(self.cluster, node)))

    def checkpoint_in_vain(self) -> None:
        absent = int((self.cluster / "node-4" / "pid").read_text())
        for _ in range(20):
            with python_on(self.cluster, 4, "block.write(1 << 20, b'1')") as writer:
                self.assertEqual(writer.finish(), (0, ""))
            os.kill(absent, signal.SIGSTOP)
            try:
                self.block.set_timeout(0.2)
                self.block.checkpoint(2)
            except fdsm.Unknown:
                break
            except fdsm.Unavailable:
                pass
            finally:
                os.kill(absent, signal.SIGCONT)
                self.block.set_timeout(None)
        else:
            self.fail("no checkpoint timed out")

    def test_it_has_what_its_thread_has_written_through_another_node_since(self) -> None:
        self.checkpoint_in_vain()
        time.sleep(1)  # It ends in the background.
        self.attach(1).write(0, b"2")
        self.block.checkpoint(2)
        self.assertEqual((self.block.restore(), self.block.read(0, 1)), (2, b"2"))

    def test_so_has_another_threads_call(self) -> None:
        self.checkpoint_in_vain()
        time.sleep(1)
        with ThreadPoolExecutor(1) as pool:
            pool.submit(self.block.write, 0, b"2").result()
            pool.submit(self.block.checkpoint, 2).result()
        self.assertEqual((self.block.restore(), self.block.read(0, 1)), (2, b"2"))

    def test_it_has_what_another_thread_has_written_since(self) -> None:
        self.checkpoint_in_vain()
        time.sleep(1)
        with ThreadPoolExecutor(1) as pool:
            pool.submit(self.attach(1).write, 0, b"2").result()
        self.block.checkpoint(2)
        self.assertEqual((self.block.restore(), self.block.read(0, 1)), (2, b"2"))

    def test_it_has_the_stores_that_follow_each_timeout(self) -> None:
        words = self.block.map()
        for value in (2, 3, 4):
            self.checkpoint_in_vain()
            time.sleep(1)
            words[0] = value
        self.block.checkpoint(2)
        self.assertEqual((self.block.restore(), self.block.read(0, 1)), (2, b"\4"))

    def test_it_has_a_store_of_a_mapping_that_has_gone(self) -> None:
        self.checkpoint_in_vain()
        time.sleep(1)
        with fdsm.attach(socket_of(self.cluster, 0)) as mapper:
            mapper.map()[0] = 2
        self.block.checkpoint(2)
        self.assertEqual((self.block.restore(), self.block.read(0, 1)), (2, b"\2"))

    def test_it_has_a_store_of_a_child(self) -> None:
        words = self.block.map()
        self.checkpoint_in_vain()
        time.sleep(1)
        if (child := os.fork()) == 0:
            words[0] = 2
            os._exit(0)
        self.assertEqual(os.waitpid(child, 0)[1], 0)
        self.block.checkpoint(2)
        self.assertEqual((self.block.restore(), self.block.read(0, 1)), (2, b"\2"))


if __name__ == "__main__":
    unittest.main()
