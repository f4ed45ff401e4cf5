"""How bench/compare judges a row."""

import unittest

from comparison.results import Result, Runs
from comparison.rows import MEDIAN, RATE, Row


def runs(ours: bool, key: str, *values: float) -> Runs:
    return Runs("contender", ours, [{key: value} for value in values])


class Verdicts(unittest.TestCase):
    def test_our_median_meets_the_best_peer(self) -> None:
        peers = [runs(False, "rate", 10), runs(False, "rate", 40)]
        result = Result(Row("row", "", RATE, {}, lead=2), [runs(True, "rate", 100, 60, 50), *peers])
        self.assertEqual((result.lead(), result.verdict()), (1.5, "missed: 2 times the best peer"))

    def test_a_shorter_wait_is_better(self) -> None:
        row = Row("row", "", MEDIAN, {}, lead=2, goal=50)
        result = Result(row, [runs(True, "p50_us", 50), runs(False, "p50_us", 100)])
        self.assertEqual((result.lead(), result.verdict()), (2, "met"))
        slower = Result(Row("row", "", MEDIAN, {}, goal=50), [runs(True, "p50_us", 51)])
        self.assertIn("missed: 50", slower.verdict())

    def test_a_failed_run_or_another_digest_is_never_met(self) -> None:
        row = Row("row", "", RATE, {}, goal=1)
        crashed_once = Runs("fdsm", True, [{"rate": 9}], ["crashed"])
        self.assertEqual(Result(row, [crashed_once]).verdict(), "incomplete")
        twins = [Runs(digest, digest == "a", [{"rate": 9, "digest": digest}]) for digest in "ab"]
        self.assertIn("WRONG", Result(row, twins).verdict())
