"""Drawn programs, through kills, power cuts and clean stops, leave the files of their unbroken runs.

SEEDS=1-500 chooses others.
"""

import contextlib
import ctypes
import os
import re
import shutil
import sys
import tomllib
import unittest
from collections import Counter
from unittest import mock

import drawn_logs
from models import HERE, ModelTest
from user import BUILD, FDSM, SOURCE, Background, own_subnet, run


class Plays(ModelTest):
    FLAGS = ()

    def setUp(self):
        super().setUp()
        self.counts, self.top, self.faults = Counter(), self.folder / "play", self.folder / "faults.so"
        self.subnet = own_subnet()
        run("cc", "-shared", "-fPIC", "-D_GNU_SOURCE", *self.FLAGS, HERE / "faults.c", "-o", self.faults)

    def synced_forms(self):
        name = ctypes.create_string_buffer(100)
        for path in filter(os.path.isfile, (self.top / "work").rglob("*")):
            ctypes.CDLL(self.faults).name_of_synced(0, bytes(path), name)
            yield path, self.top / "work" / name.value.decode()

    def sync_all(self):
        for path, synced in self.synced_forms():
            shutil.copy(path, synced)

    def cut_power(self):
        """What was not synced turns to zeros, or goes."""
        self.counts["power cuts"] += 1
        for path, synced in self.synced_forms():
            text = synced.read_bytes() if synced.exists() else b""
            path.write_bytes(text.ljust(path.stat().st_size * (self.counts["power cuts"] % 2), b"\0"))

    def launch(self, plan, seed, kind):
        rank = f"LD_PRELOAD={self.faults}", f"FDSM_COMMAND={FDSM}"
        rank += sys.executable, "-B", HERE / "drawn_logs.py"
        options = "--continue", "--no-bind", "--max-restarts", 0 if plan.cuts_power else 9
        if kind == "memory":
            options = *options[:-1], 9, "--memory-checkpoints", "every-step"
        launchers = [("--dir", "../c")]
        if kind == "hosts":
            (self.top / "hosts").write_text(f"{self.subnet}[1-3]\n")
            places = "--hosts", "../hosts", "--key", "../key", "--host"
            launchers = [(*places, f"{self.subnet}{host}", "--dir", f"../c{host}") for host in (1, 2, 3)]
        with contextlib.ExitStack() as stack:
            command = FDSM, "run", "-n", plan.ranks, "--size", "16M", *options
            hosts = [Background(*command, *place, "--", "env", *rank, seed, kind, cwd=self.top / "work")
                     for place in launchers]
            statuses, outputs = zip(*(host.finish() for host in list(map(stack.enter_context, hosts))))
        return statuses[0], "".join(outputs)

    def play(self, kind, seed):
        plan, work = drawn_logs.draw(seed, kind), self.top / "work"
        shutil.rmtree(self.top, ignore_errors=True)
        (self.top / "kills").mkdir(parents=True), (self.top / "synced").mkdir()
        expected = drawn_logs.unbroken(plan, self.top / "unbroken")
        drawn_logs.leave_old_text(plan, work), self.sync_all()
        stops, story, status = set(plan.stops), f"SEEDS={seed}-{seed}, {kind}: {plan}\n", 1
        has_failed = False
        while status != 0:
            kills = len(os.listdir(self.top / "kills"))
            status, output = self.launch(plan, seed, kind)
            story += output
            if kind == "single" and status == 1 and "fdsm let-go" in output:
                return self.counts.update(["refused"])
            kills = len(os.listdir(self.top / "kills")) - kills
            has_failed, had_failed = (self.top / "failed").exists(), has_failed
            self.assertTrue(status in (0, 75) or kills or has_failed > had_failed, story)
            self.counts["from memory"] += output.count("which was in memory")
            self.counts["kills"] += kills
            if status != 0 and plan.cuts_power:
                self.cut_power()
            if status == 75 and kind == "single":
                (self.top / "upgraded").touch(), self.counts.update(["upgrades"])
            elif status == 75 and (step := int(re.findall(r"stopped at step (\d+)", output)[0])) in stops:
                stops.remove(step), drawn_logs.tidy(plan, work), self.sync_all()
                self.counts["stops"] += 1
        self.assertEqual(drawn_logs.files_in(work), expected, story)
        self.counts["equal"] += 1


class Drawn(Plays):
    def sweep(self, kind, seeds):
        first, last = map(int, os.environ.get("SEEDS", seeds).split("-"))
        for seed in range(first, last + 1):
            with self.subTest(seed=seed):
                self.play(kind, seed)
        print(kind, dict(self.counts))
        self.assertGreater(self.counts["kills"], 0)

    def test_on_one_host(self):
        self.sweep("any", "1-25")

    def test_with_checkpoints_in_memory(self):
        self.sweep("memory", "1-25")
        self.assertGreater(self.counts["from memory"], 0)

    def test_on_three_hosts(self):
        self.sweep("hosts", "1-8")

    def test_a_single_file_that_is_rotated_is_right_after_an_upgrade_or_refused(self):
        self.sweep("single", "1-15")


@mock.patch.dict(os.environ, FDSM_LIBRARY=str(BUILD / "lib/libfdsm-planted.so"))
class Planted(Plays):
    def seed_that_catches(self, kind, likely):
        """Where a kill falls depends on the order in which ranks come."""
        for seed in *[likely] * 5, *range(1, 300):
            try:
                self.play(kind, seed)
            except AssertionError:
                return seed
        return self.fail("no seed has caught it")

    def test_each_bug_is_caught_by_a_seed_that_passes_without_it(self):
        bugs = tomllib.loads((SOURCE / "tests/private_state/planted/bugs.toml").read_text())
        for name, bug in ((name, bug) for name, bug in bugs.items() if "logs" in bug):
            with self.subTest(name):
                with mock.patch.dict(os.environ, FDSM_PLANTED=name):
                    seed = self.seed_that_catches(*bug["logs"])
                self.play(bug["logs"][0], seed)
                print(name, "was caught by seed", seed, flush=True)


if __name__ == "__main__":
    unittest.main()
