"""Every workload passes at a tiny size, and fails when one word of the block is damaged."""

import re
import unittest

from running import SMALL_TIDEWATER, WRONG_ANSWER, fdsm, figures_of

BRIEF = "--seconds 0.1"
TINY = {
    "tidewater": f"-n 5 {BRIEF} {SMALL_TIDEWATER}",
    "read-fault": f"{BRIEF} --pages 64",
    "cached-read": BRIEF,
    "mapped-hit": BRIEF,
    "write": BRIEF,
    "write-saturated": f"-n 2 {BRIEF} --threads 4 --pages 4",
    "zipf": f"-n 3 {BRIEF} --pages 64",
    "fetch-add": f"-n 4 {BRIEF}",
    "stores": f"-n 4 {BRIEF}",
    "locks": f"-n 4 {BRIEF}",
    "lock-updates": f"-n 3 {BRIEF} --pages 16",
    "fan-out-write": f"-n 5 {BRIEF}",
    "fan-out-read": f"-n 5 {BRIEF} --pages 32",
    "barrier": f"-n 5 {BRIEF}",
    "allreduce": f"-n 5 {BRIEF}",
    "broadcast": f"-n 5 {BRIEF} --pages 40",
    "chains": "-n 5 --pages 4 --migrations 200 --order turns",
    "stencil": f"-n 3 {BRIEF} --pages 32",
    "red-black": f"-n 3 {BRIEF} --pages 32",
    "transpose": f"-n 3 {BRIEF} --pages 32",
    "pointer-chase": f"-n 3 {BRIEF} --pages 32",
    **dict.fromkeys(
        ("split-rows", "row-halo", "column-halo", "tiles", "pipeline", "elimination", "allgather",
         "butterfly", "scatter", "histogram", "mailboxes", "puts", "shifting"),
        f"-n 3 {BRIEF} --rows 11 --columns 301",
    ),
    "slot-sum": f"-n 3 {BRIEF} --strict",
    "sweep": f"{BRIEF} --memory-limit 1M",
    "idle": BRIEF,
}


class Workloads(unittest.TestCase):
    def test_none_is_left_out(self) -> None:
        listed = fdsm("bench --help").stdout.partition("Workloads:")[2].partition("Tools:")[0]
        self.assertEqual(set(re.findall(r"^  (\S+)", listed, re.MULTILINE)), {*TINY, "failover"})

    def test_each_passes_and_reports(self) -> None:
        for name, size in TINY.items():
            with self.subTest(name):
                figures = figures_of(fdsm(f"bench {name} {size}"))
                self.assertEqual((figures["workload"], figures["nodes"]), (name, 5))
                for key in ("rate", "p50_us", "p99_us", "p999_us", "max_us", "cpu_s"):
                    self.assertGreater(float(figures[key]), 0, key)

    def test_each_notices_a_damaged_word(self) -> None:
        for name, size in TINY.items():
            with self.subTest(name):
                run = fdsm(f"bench {name} {size} --spoil")
                self.assertEqual(run.returncode, WRONG_ANSWER, run.stderr)
                self.assertIn("WRONG ANSWER", run.stderr)
                self.assertNotIn("rate=", run.stdout)

    def test_tidewater_has_its_mix_and_the_nodes_confirm_its_faults(self) -> None:
        job = "run -n 5 --size 128M -- FDSM bench tidewater --seconds 0.001 --threads 2"
        figures = {key: value for key, value in figures_of(fdsm(job)).items() if isinstance(value, float)}
        self.assertGreaterEqual(figures["write_share"], 0.25)
        self.assertLessEqual(figures["halo_share"], 0.40)
        self.assertAlmostEqual(figures["zipf_share"], 0.10, delta=0.01)
        self.assertGreater(figures["filled_mb"], 0.99 * 128 * 2**20 / 1e6)
        # Some pages of the first step may have been fetched ahead, before the counters were read.
        self.assertGreater(figures["pages_fetched"] + figures["upgrades"], 0.5 * figures["operations"])

    def test_bad_input_names_its_cause(self) -> None:
        for arguments, cause in {
            "bench tidewatr": "no workload",
            "bench stores -n 1": "--ranks",
            "bench tidewater --threads 17": "--threads",
            "bench tidewater -n 2 --rank-size 64K": "raise --rank-size",
            "bench tidewater --rank 4 --ranks 4": "not below",
            "run -n 1 --size 1M -- FDSM bench zipf": "raise --size",
            "run -n 1 -- FDSM bench write --durability memory": "--durability has no effect",
            "run -n 6 --nodes 5 -- FDSM bench tidewater": "a node each",
        }.items():
            with self.subTest(arguments):
                run = fdsm(arguments)
                self.assertNotEqual(run.returncode, 0)
                self.assertIn(cause, run.stderr)
