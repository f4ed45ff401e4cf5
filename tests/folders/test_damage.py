"""Bytes of the keepers' logs change, under running nodes and under stopped ones."""

import json
import os
import random
import shutil
import time
import unittest
from collections.abc import Callable
from pathlib import Path
from unittest import mock

from known_issue import known_issue
from user import BUILD, FDSM, UserTest, attempt, cluster, python_on, run

PAGE = 4096
OFFSET = 40 * PAGE
DATA = f"__import__('random').Random(1).randbytes({PAGE})"
OTHERS = f"__import__('random').Random(2).randbytes({30 * PAGE})"


class Damage(UserTest):
    def setUp(self) -> None:
        super().setUp()
        self.dir = self.folder / "cluster"
        self.logs = [self.dir / f"node-{node}" / "data" / "log" for node in range(5)]

    def use(self, code: str) -> None:
        with python_on(self.dir, 0, code) as program:
            status, output = program.finish()
        self.assertEqual(status, 0, output)

    def copies(self) -> list:
        start = random.Random(1).randbytes(PAGE)[:64]
        return [(log, at) for log in self.logs if (at := log.read_bytes().find(start)) >= 0]

    def flip(self, places: list, length: int = 512) -> None:
        for log, at in places:
            with log.open("r+b") as file:
                file.seek(at)
                wrong = bytes(byte ^ 0xFF for byte in file.read(length))
                file.seek(at)
                file.write(wrong)

    def unreadable(self, bad: dict, mark: Callable[[Path], None] = Path.touch):
        for file, blocks in bad.items():
            file.with_suffix(".bad").mkdir()
            for block in blocks:
                mark(file.with_suffix(".bad") / str(block))
        library = BUILD / "lib" / "libtest-odd-file-system.so"
        return mock.patch.dict(os.environ, LD_PRELOAD=str(library), ODD_SECTORS="1")

    def await_status(self, wanted: Callable[[dict], object]) -> dict:
        deadline = time.monotonic() + 120
        while True:
            output = attempt(FDSM, "status", "--dir", self.dir, "--json")[1]
            if wanted(status := json.JSONDecoder().raw_decode(output)[0]):
                return status
            self.assertLess(time.monotonic(), deadline, output)

    def start_until_three_are_troubled(self) -> None:
        try:
            run(FDSM, "cluster", "up", "--dir", self.dir, "--no-wait")
            self.await_status(lambda status: len(status.get("disk_troubles", [])) >= 3)
        finally:
            attempt(FDSM, "cluster", "down", "--dir", self.dir)

    def await_damaged(self, ranges: list) -> None:
        self.await_status(lambda status: status.get("damaged") == ranges)

    def test_a_keeper_whose_files_have_lost_their_names_does_not_count(self) -> None:
        def await_trouble(words: str) -> None:
            self.await_status(lambda now: not now["healthy"] and words in str(now.get("disk_troubles")))

        data = self.logs[2].parent
        with cluster(self.dir, 5, "4M"):
            for name in "log", "witness":
                (data / name).rename(self.folder / name)
                await_trouble(f"cannot find {data / name}")
                shutil.copy(self.folder / name, data / name)
                await_trouble("has been replaced")
                (self.folder / name).rename(data / name)
                run(FDSM, "status", "--dir", self.dir, "--wait", 60)
            shutil.rmtree(data)
            await_trouble("cannot find")
            self.use(f"block.write({OFFSET}, {DATA})")
            self.logs.pop(2)
            self.assertGreaterEqual(len(self.copies()), 3)

    def test_bad_sectors_in_all_five_stopped_nodes_cost_nothing(self) -> None:
        with cluster(self.dir, 5, "4M"):
            self.use(f"block.write({OFFSET}, {DATA})")
        places = dict.fromkeys(self.logs, 0) | dict(self.copies())
        self.flip(list(places.items()), PAGE)
        with cluster(self.dir):
            self.use(f"assert block.read({OFFSET}, {PAGE}) == {DATA}")

    def damage_one_page(self) -> None:
        with cluster(self.dir, 5, "4M"):
            self.use(f"block.write({OFFSET}, b'older'); block.write(0, {OTHERS})")
        with cluster(self.dir):
            self.use(f"block.write({OFFSET}, {DATA})")
        for log, at in self.copies():
            # The second start began this segment, so it also has the shards' seals and records.
            self.flip([(log, at >> 20 << 20)], 1 << 20)

    def test_wide_damage_in_all_five_stopped_nodes_costs_only_a_page_that_lay_in_all_of_it(self) -> None:
        self.damage_one_page()
        with cluster(self.dir):
            self.await_damaged([{"offset": OFFSET, "bytes": PAGE}])
            self.use(f"assert block.read(0, {30 * PAGE}) == {OTHERS}")

    def test_the_rest_can_be_salvaged_and_a_load_over_that_page_is_refused(self) -> None:
        self.damage_one_page()
        saved, options = self.folder / "saved", ("--dir", self.dir, "--format", "raw", "--timeout", "20s")
        with cluster(self.dir):
            self.await_damaged([{"offset": OFFSET, "bytes": PAGE}])
            run(FDSM, "dump", "--salvage", *options, saved)
            others = random.Random(2).randbytes(30 * PAGE)
            self.assertTrue(saved.read_bytes().rstrip(b"\0") == others.ljust(OFFSET, b"\0") + b"\xff" * PAGE)
            status, output = attempt(FDSM, "load", *options, saved)
            self.assertEqual((status, "no good copy" in output), (1, True), output)
            self.use(f"assert block.read(0, {30 * PAGE}) == {OTHERS}")

    def test_the_lock_of_a_process_that_has_tried_to_write_that_page_passes_on(self) -> None:
        self.damage_one_page()
        with cluster(self.dir):
            self.await_damaged([{"offset": OFFSET, "bytes": PAGE}])
            self.use(f"""
block.lock(7).acquire()
block.set_timeout(1)
try:
    block.write({OFFSET}, b"new")
except (fdsm.Unknown, fdsm.Unavailable):
    os._exit(0)""")
            with known_issue("write-to-damaged-page-stays"):
                self.use("block.set_timeout(10); block.lock(7, repair=lambda: None).acquire()")

    def test_wide_damage_at_other_places_in_all_five_stopped_nodes_costs_nothing(self) -> None:
        pages = f"__import__('random').Random(2).randbytes({1000 * PAGE})"
        with cluster(self.dir, 5, "4M"):
            self.use(f"block.write(0, {pages})")
        data = random.Random(2).randbytes(1000 * PAGE)
        starts = [data[page * PAGE:][:64] for page in range(1000)]
        struck: set[bytes] = set()
        for log in self.logs:
            stored = log.read_bytes()
            places = {start: at for start in starts if (at := stored.find(start)) >= 0}
            for at in places.values():
                hit = {start for start, place in places.items() if at - 2 * PAGE < place < at + 9 * PAGE}
                if len(hit) > 8 and struck.isdisjoint(hit):
                    self.flip([(log, at)], 8 * PAGE)
                    struck |= hit
                    break
        for _ in range(2):
            with cluster(self.dir):
                self.use(f"assert block.read(0, {1000 * PAGE}) == {pages}")

    def test_sectors_that_cannot_be_read_and_that_no_parity_covers_keep_no_store_closed(self) -> None:
        pages = f"__import__('random').Random(2).randbytes({1000 * PAGE})"
        with cluster(self.dir, 5, "4M"):
            self.use(f"block.write(0, {pages})")
        self.logs[1].with_name("parity").unlink()
        bad = {self.logs[0]: [*range(20, 40), *range(300, 312)], self.logs[1]: [400],
               self.logs[2]: [self.logs[2].stat().st_size // PAGE], self.logs[3].with_name("witness"): [0]}
        os.truncate(self.logs[2], self.logs[2].stat().st_size + 8 * PAGE)
        with self.unreadable(bad), cluster(self.dir):
            self.use(f"assert block.read(0, {1000 * PAGE}) == {pages}")
        self.assertEqual(list(self.dir.glob("*/data/*.damaged")), [])

    def test_nor_do_sectors_that_stay_unreadable_once_they_are_written_again(self) -> None:
        with cluster(self.dir, 5, "4M"):
            self.use(f"block.write({OFFSET}, {DATA})")
        bad = {log: [at // PAGE, at // PAGE + 1] for log, at in self.copies()[:2]}
        with self.unreadable(bad, Path.mkdir), cluster(self.dir):
            self.use(f"assert block.read({OFFSET}, {PAGE}) == {DATA}")

    def test_a_page_that_no_keeper_can_read_at_two_starts_is_back_once_the_errors_pass(self) -> None:
        with cluster(self.dir, 5, "4M"):
            self.use(f"block.write({OFFSET - 8 * PAGE}, os.urandom({8 * PAGE}) + {DATA})")
        bad = {log: range(at // PAGE - 5, at // PAGE + 2) for log, at in self.copies()}
        with self.unreadable(bad):
            for _ in range(2):
                self.start_until_three_are_troubled()
        with cluster(self.dir):
            self.use(f"assert block.read({OFFSET}, {PAGE}) == {DATA}")

    def test_no_log_is_set_aside_while_what_could_mend_it_cannot_be_read(self) -> None:
        with cluster(self.dir, 5, "4M"):
            self.use(f"block.write({OFFSET}, {DATA})")
        self.flip([(log.with_name("witness"), 0) for log in self.logs], 16)
        with self.unreadable({log.with_name("parity"): range(64) for log in self.logs}):
            self.start_until_three_are_troubled()
        with cluster(self.dir):
            self.use(f"assert block.read({OFFSET}, {PAGE}) == {DATA}")

    def test_one_hole_over_the_ring_and_frames_that_the_outline_lacks_costs_no_log(self) -> None:
        with cluster(self.dir, 5, "4M"):
            self.use(f"for page in range(1000): block.write(page * {PAGE}, b'older')")
        outlines = {log.with_name("outline"): log.with_name("outline").read_bytes() for log in self.logs}
        with cluster(self.dir):
            self.use(f"block.write({OFFSET}, {DATA})")
        ringed = [(log, at) for log, at in self.copies() if log.read_bytes()[8:16] == b"\xff" * 8]
        self.assertTrue(ringed)
        log, at = ringed[0]
        # A power cut takes the outline back to its last sync, which is where the ring began again. That is
        # the start, unless the node was slow.
        first_sketch = log.read_bytes()[24:88]
        outline = log.with_name("outline")
        synced = outline.read_bytes().index(first_sketch)
        outline.write_bytes(outline.read_bytes()[:synced] + outlines[outline][synced:])
        its_frame = int.from_bytes(first_sketch[24:32], "little")
        self.flip([(log, 0)], max(at, its_frame) + PAGE)
        with cluster(self.dir):
            self.use(f"assert block.read({OFFSET}, {PAGE}) == {DATA}")
        self.assertFalse(log.with_name("log.damaged").exists())

    def test_a_page_whose_copies_all_read_wrong_is_named_and_comes_back_after_a_restart(self) -> None:
        with cluster(self.dir, 5, "4M"):
            self.use(f"block.write({OFFSET}, {DATA})")
        for log in self.logs:
            (log.parent / "parity").unlink(missing_ok=True)
            (log.parent / "parity").mkdir()
        with cluster(self.dir):
            places = self.copies()
            self.flip(places)
            self.await_damaged([{"offset": OFFSET, "bytes": PAGE}])
            self.assertIn(f"bytes {OFFSET} to {OFFSET + PAGE}", attempt(FDSM, "status", "--dir", self.dir)[1])
        with cluster(self.dir):
            self.use(f"block.write(0, {DATA})")
            self.await_damaged([{"offset": OFFSET, "bytes": PAGE}])
            self.flip(places[:1])
            self.use(f"assert block.read({OFFSET}, {PAGE}) == {DATA}")
            run(FDSM, "status", "--dir", self.dir, "--wait", 60)


if __name__ == "__main__":
    unittest.main()
