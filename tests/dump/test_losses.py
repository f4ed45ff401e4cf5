"""What an operator is told, and can still get out, when disks fill up or are lost."""

import itertools
import json
import os
import resource
import signal
import sys
import time
import unittest
from pathlib import Path

import fdsm
import numpy as np
from user import BUILD, FDSM, Argument, Background, UserTest, attempt, cluster, python_on, run, socket_of

SIZE = 4 << 20
LENDER = """
import fdsm, signal
with fdsm.attach() as block:
    block.restore()
    pages = block.map().view("float64").reshape(-1, 512)
    pages[block.rank :: block.ranks] *= -1
    block.barrier()
    pages[(block.rank + 1) % block.ranks :: block.ranks].sum()
    block.barrier()
    print("lent", flush=True)
    signal.pause()
"""


class Losses(UserTest):
    def setUp(self) -> None:
        super().setUp()
        self.cluster = self.enterContext(cluster(self.folder / "cluster", nodes=8, size=str(SIZE)))
        self.field = np.random.default_rng(1).random(SIZE // 8)
        np.save(self.folder / "in.npy", self.field)

    def fdsm(self, *words: Argument) -> tuple[int, str]:
        return attempt(FDSM, *words, "--dir", self.cluster, cwd=self.folder)

    def load(self) -> None:
        run(FDSM, "load", "--array", "ice", "in.npy", "--dir", self.cluster, cwd=self.folder)

    def pid(self, node: int) -> int:
        return int(Path(self.cluster / f"node-{node}" / "pid").read_text())

    def forget(self, *nodes: int) -> np.ndarray:
        """Returns which elements are lost, once all the others are served."""
        for node in nodes:
            os.kill(self.pid(node), signal.SIGKILL)
        while self.fdsm("cluster", "forget", *nodes, "--yes")[0] != 0:
            time.sleep(0.05)  # Until they have died.
        output = self.fdsm("status", "--json")[1]
        lost = np.zeros(SIZE // 8, bool)
        for part in json.loads(output)["lost"]:
            lost[part["offset"] // 8:][: part["bytes"] // 8] = True
        self.assertTrue(lost.any() and not lost.all(), output)
        self.assertIn("for good", self.fdsm("status")[1])
        return lost

    def expect_the_rest(self, salvaged: np.ndarray, lost: np.ndarray) -> None:
        np.testing.assert_array_equal(salvaged, np.where(lost, np.nan, self.field))

    def test_what_three_forgotten_keepers_leave_of_an_array_is_dumped_only_on_request(self) -> None:
        self.load()
        lost = self.forget(5, 6, 7)
        for words in (["--array", "ice", "out.npy"], ["--as-is", "image"], ["--salvage", "image"]):
            status, output = self.fdsm("dump", *words)
            self.assertEqual(status, 1, output)
            self.assertIn("went with three forgotten keepers", output)
        self.assertEqual(self.fdsm("dump", "--salvage", "--array", "ice", "out.npy")[0], 0)
        self.expect_the_rest(np.load(self.folder / "out.npy"), lost)

    def test_what_they_leave_of_the_last_checkpoint_can_be_dumped(self) -> None:
        self.load()
        with python_on(self.cluster, 0, "block.write(0, bytes(block.size))") as writer:
            self.assertEqual(writer.finish()[0], 0, writer.output)
        lost = self.forget(5, 6, 7)
        status, output = self.fdsm("dump", "--salvage", "--restore", "--array", "ice", "out.npy")
        self.assertEqual(status, 0, output)
        self.expect_the_rest(np.load(self.folder / "out.npy"), lost)
        with python_on(self.cluster, 0, f"block.read({lost.argmax() * 8}, 8)") as reader:
            self.assertIn("have lost their data", reader.finish()[1])

    def test_going_back_from_a_load_salvages_the_array_that_had_the_name_before(self) -> None:
        with cluster(self.folder / "other", nodes=5, size=str(SIZE)) as other:
            with fdsm.attach(socket_of(other)) as block:
                block.array("first", (SIZE // 16,))
                for name in "ice", *map(str, range(100)):
                    block.array(name, (512,))
            run(FDSM, "dump", "--dir", other, self.folder / "image")
        self.load()
        # Each name that it makes is one wait or more.
        for wait in itertools.count(20, 20):
            env = {"LD_PRELOAD": str(BUILD / "lib" / "libtest-stop-at.so"), "STOP_AT_WAIT": str(wait)}
            words = "load", "--replace", "--step", 0, "--dir", self.cluster, self.folder / "image"
            with Background(FDSM, *words, env={**os.environ, **env}) as load:
                event = os.waitid(os.P_PID, load.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
                load.process.kill()
                self.assertEqual(event.si_code, os.CLD_STOPPED)
            if {"first", "ice"} <= set(self.fdsm("arrays")[1].split()):
                break
        lost = self.forget(5, 6, 7)
        status, output = self.fdsm("dump", "--salvage", "--restore", "--array", "ice", "out.npy")
        self.assertEqual(status, 0, output)
        self.expect_the_rest(np.load(self.folder / "out.npy"), lost)

    def test_the_bytes_can_be_dumped_when_the_names_and_the_job_record_are_lost(self) -> None:
        self.load()
        lost = self.forget(0, 1, 2)
        self.assertIn("names were lost", self.fdsm("dump", "--salvage", "--array", "ice", "out.npy")[1])
        self.assertEqual(self.fdsm("dump", "--salvage", "--format", "raw", "out")[0], 0)
        self.expect_the_rest(np.fromfile(self.folder / "out"), lost)

    def salvage_after_a_job_that_lends(self, *nodes: int) -> None:
        """Ranks die with their nodes, and with stores that no keeper has."""
        self.load()
        job: list[Argument] = [FDSM, "run", "-n", 8, "--no-node-restart", "--dir", self.cluster]
        with Background(*job, "--", sys.executable, "-c", LENDER) as running:
            running.await_line("lent")
            running.process.send_signal(signal.SIGSTOP)
            try:
                lost = self.forget(*nodes)
            finally:
                running.process.kill()
        output = self.fdsm("dump", "--salvage", "--format", "raw", "out")[1]
        self.assertIn("in place of", output)
        self.expect_the_rest(np.abs(np.fromfile(self.folder / "out")), lost)

    def test_the_rest_can_be_dumped_after_a_job_that_lends(self) -> None:
        self.salvage_after_a_job_that_lends(5, 6, 7)

    def test_the_rest_can_be_dumped_after_a_job_that_lends_when_its_record_is_lost(self) -> None:
        self.salvage_after_a_job_that_lends(0, 1, 2)

    # A limit on the size of files stands in for a full disk.
    def test_a_full_disk_is_named_and_its_keeper_comes_back_by_itself(self) -> None:
        node = self.pid(3)
        usual = resource.prlimit(node, resource.RLIMIT_FSIZE)
        resource.prlimit(node, resource.RLIMIT_FSIZE, (512 << 10, usual[1]))
        self.load()
        for command in ("status", "doctor"):
            while "File too large" not in (said := self.fdsm(command))[1]:
                self.load()
            self.assertEqual(said[0], 1, said[1])
        resource.prlimit(node, resource.RLIMIT_FSIZE, usual)
        self.assertEqual(self.fdsm("status", "--wait", "60")[0], 0)
        self.assertEqual(self.pid(3), node)
        self.assertEqual(self.fdsm("dump", "--array", "ice", "out.npy")[0], 0)
        np.testing.assert_array_equal(np.load(self.folder / "out.npy"), self.field)


if __name__ == "__main__":
    unittest.main()
