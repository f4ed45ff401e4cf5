"""Tidewater's clients outside a job."""

import unittest

from comparison.rig import parse_figures
from running import SMALL_TIDEWATER, WRONG_ANSWER, fdsm, figures_of

FAILOVER = f"bench failover -n 6 --seconds 4 {SMALL_TIDEWATER}"


class Failover(unittest.TestCase):
    def test_healthy_clients_go_on_after_a_node_is_killed(self) -> None:
        run = fdsm(FAILOVER)
        figures = figures_of(run)
        self.assertEqual(figures["finished"], 5)
        seconds = [parse_figures(line) for line in run.stdout.splitlines() if line.startswith("time=")]
        later = [second for second in seconds if float(second["time"]) > float(figures["killed_at"]) + 1]
        self.assertGreater(sum(float(second["faults"]) for second in later), 0)

    def test_clients_notice_a_damaged_word(self) -> None:
        run = fdsm(f"{FAILOVER} --spoil")
        self.assertEqual(run.returncode, WRONG_ANSWER, run.stderr)
        self.assertIn("nobody wrote", run.stderr)
