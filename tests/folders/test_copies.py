"""Copies of a stopped cluster, which have its id and its key."""

import json
import os
import re
import shutil
import signal
import time
import unittest

from user import BUILD, FDSM, Background, UserTest, attempt, cluster, python_on, run


class CopyTest(UserTest):
    nodes = 5

    def setUp(self) -> None:
        super().setUp()
        self.original, self.branch = self.folder / "original", self.folder / "branch"
        self.addCleanup(attempt, FDSM, "cluster", "down", "--dir", self.original)
        with cluster(self.original, self.nodes, "4M"):
            self.fill(self.original, "a")
        shutil.copytree(self.original, self.branch, ignore=shutil.ignore_patterns("socket"))

    def use(self, folder, code: str) -> str:
        with python_on(folder, 0, code) as program:
            status, output = program.finish()
        self.assertEqual(status, 0, output)
        return output

    def fill(self, folder, letter: str) -> None:
        self.use(folder, f"block.write(0, b'{letter}' * block.size)")

    def letters(self) -> str:
        return self.use(self.original, "print(bytes(set(block.read(0, block.size))).decode())").strip()

    def restart_one_by_one(self, folder, *nodes: int) -> None:
        for node in nodes:
            run(FDSM, "cluster", "down", "--dir", folder, "--node", node)
            run(FDSM, "cluster", "up", "--dir", folder)
            run(FDSM, "status", "--dir", folder, "--wait", 120)

    def swap_in_a_node_of_the_branch(self) -> None:
        shutil.rmtree(self.original / "node-4")
        shutil.copytree(
            self.branch / "node-4", self.original / "node-4", ignore=shutil.ignore_patterns("socket")
        )

    def refused(self) -> bool:
        """Starts the original. False if it becomes healthy."""
        with Background(FDSM, "cluster", "up", "--dir", self.original) as up:
            deadline = time.monotonic() + 120
            while True:
                output = attempt(FDSM, "status", "--dir", self.original, "--json")[1]
                status = json.JSONDecoder().raw_decode(output[max(output.find("{"), 0):] or "{}")[0]
                if status.get("diverged") == [4]:
                    return True
                if status.get("healthy"):
                    up.finish()
                    return False
                self.assertLess(time.monotonic(), deadline, output)

    def expect_the_original_once_that_node_is_emptied(self, letter: str) -> None:
        self.swap_in_a_node_of_the_branch()
        self.assertTrue(self.refused())
        attempt(FDSM, "cluster", "down", "--dir", self.original)
        shutil.rmtree(self.original / "node-4" / "data")
        with cluster(self.original):
            self.assertEqual(self.letters(), letter)

    def letters_after_a_long_refusal(self) -> str:
        """One closed shard is enough for a refusal. This gives the others time to open."""
        self.swap_in_a_node_of_the_branch()
        run(FDSM, "cluster", "up", "--dir", self.original, "--no-wait")
        attempt(FDSM, "status", "--dir", self.original, "--wait", 10)
        attempt(FDSM, "cluster", "down", "--dir", self.original)
        shutil.rmtree(self.original / "node-4" / "data")
        with cluster(self.original):
            return self.letters()


class Copies(CopyTest):
    def test_one_whose_addresses_are_edited_does_not_join_the_original_where_both_list_a_host(self) -> None:
        before, _, after = (self.branch / "cluster.toml").read_text().rpartition("port = ")
        (self.branch / "cluster.toml").write_text(before + re.sub(r"^\d+", "port = 9", after))
        self.addCleanup(attempt, FDSM, "cluster", "down", "--dir", self.branch)
        run(FDSM, "cluster", "up", "--node", 1, "--dir", self.branch)
        for node in 0, 2, 3, 4:
            run(FDSM, "cluster", "up", "--node", node, "--dir", self.original)
        deadline = time.monotonic() + 60
        while not any("another address" in log.read_text() for log in self.branch.glob("node-1/*log")):
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.05)
        status, output = attempt(FDSM, "status", "--dir", self.original, "--wait", 5)
        self.assertNotEqual(status, 0, output)
        self.assertRegex(output, r"(unheard|missing) +node 1\b")

    def test_one_node_of_a_copy_that_has_gone_on_does_not_change_the_original(self) -> None:
        with cluster(self.branch):
            self.fill(self.branch, "b")
        self.expect_the_original_once_that_node_is_emptied("a")

    def test_nor_does_it_if_the_original_has_gone_on_too(self) -> None:
        with cluster(self.original):
            self.fill(self.original, "c")
        for _ in range(8):
            with cluster(self.branch):
                self.fill(self.branch, "b")
        self.expect_the_original_once_that_node_is_emptied("c")

    def test_a_copy_that_is_ahead_is_refused_although_the_others_stopped_at_different_times(self) -> None:
        with cluster(self.original):
            for node in 0, 1:
                run(FDSM, "cluster", "down", "--dir", self.original, "--node", node)
            with python_on(self.original, 2, "block.write(0, b'c' * block.size)") as program:
                self.assertEqual(program.finish()[0], 0)
        with cluster(self.branch):
            self.restart_one_by_one(self.branch, 1, 2, 3, 1, 2, 3)
            self.fill(self.branch, "b")
        self.expect_the_original_once_that_node_is_emptied("c")

    def test_one_node_of_a_copy_that_is_behind_does_not_move_the_checkpoint(self) -> None:
        with cluster(self.branch):
            self.use(self.branch, "for step in range(9): block.checkpoint(step)")
            self.fill(self.branch, "b")
        for _ in range(8):
            with cluster(self.original):
                pass
        with cluster(self.original):
            self.use(self.original, "block.checkpoint(1)")
            self.fill(self.original, "c")
        self.swap_in_a_node_of_the_branch()
        for _ in range(2):
            with cluster(self.original):
                self.assertEqual(self.letters(), "c")
        with cluster(self.original):
            self.use(self.original, "block.restore()")
            self.assertEqual(self.letters(), "a")

    def test_nor_does_it_if_the_original_is_ahead_only_by_resets(self) -> None:
        with cluster(self.branch):
            self.use(self.branch, "for step in range(9): block.checkpoint(step)")
            self.fill(self.branch, "b")
        with cluster(self.original):
            self.use(self.original, "block.checkpoint(1)")
            self.restart_one_by_one(self.original, 1, 2, 3, 1, 2, 3)
            self.fill(self.original, "c")
        self.swap_in_a_node_of_the_branch()
        if self.refused():
            attempt(FDSM, "cluster", "down", "--dir", self.original)
            shutil.rmtree(self.original / "node-4" / "data")
        with cluster(self.original):
            self.assertEqual(self.letters(), "c")
            self.use(self.original, "block.restore()")
            self.assertEqual(self.letters(), "a")


class CopiesAfterPowerCuts(CopyTest):
    def cut_a_start_short(self) -> None:
        """Four keepers seal. The fifth one's disk stalls, so no record follows."""
        stall = self.folder / "stall"
        preload = {"LD_PRELOAD": str(BUILD / "lib" / "libtest-odd-file-system.so"), "ODD_STALL": str(stall)}
        run(FDSM, "cluster", "up", "--dir", self.original, "--node", 4, env={**os.environ, **preload})
        stall.touch()
        witnesses = [self.original / f"node-{node}" / "data" / "witness" for node in range(4)]
        before = {witness: witness.read_bytes() for witness in witnesses}
        run(FDSM, "cluster", "up", "--dir", self.original, "--no-wait")
        deadline = time.monotonic() + 60
        while any(witness.read_bytes() == note for witness, note in before.items()):
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.05)
        time.sleep(1)
        os.kill(int((self.original / "node-4" / "pid").read_text()), signal.SIGKILL)
        run(FDSM, "cluster", "down", "--dir", self.original)
        stall.unlink()

    def test_a_copy_does_not_change_an_original_whose_starts_were_cut_short(self) -> None:
        with cluster(self.branch):
            self.fill(self.branch, "b")
        for _ in range(3):
            self.cut_a_start_short()
        self.assertEqual(self.letters_after_a_long_refusal(), "a")


class CopiesWithSpareNodes(CopyTest):
    nodes = 7

    def replace_two_keepers_in_the_copy(self) -> None:
        with cluster(self.branch):
            for node in 1, 2:
                run(FDSM, "cluster", "down", "--dir", self.branch, "--node", node)
            self.fill(self.branch, "b")
            run(FDSM, "status", "--dir", self.branch, "--wait", 120)
        with cluster(self.original):
            self.fill(self.original, "c")

    def test_a_copy_that_has_replaced_two_keepers_does_not_change_the_original(self) -> None:
        self.replace_two_keepers_in_the_copy()
        self.assertEqual(self.letters_after_a_long_refusal(), "c")

    def test_nor_does_it_if_one_of_the_originals_disks_is_empty(self) -> None:
        self.replace_two_keepers_in_the_copy()
        shutil.rmtree(self.original / "node-3" / "data")
        self.assertEqual(self.letters_after_a_long_refusal(), "c")


if __name__ == "__main__":
    unittest.main()
