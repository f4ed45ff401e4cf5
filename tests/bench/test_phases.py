"""bench/phases, on spans whose answer is known, and on a real run."""

import json
import socket
import subprocess
import tempfile
import unittest
from pathlib import Path

from phasing import records, table
from user import BUILD

PHASES = Path(__file__).resolve().parents[2] / "bench" / "phases"


def free_port():
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return str(probe.getsockname()[1])


def machine(folder, ahead, water_ms):
    """Steps of a second each, from the time 1,000 on, by a clock that is `ahead`."""
    folder.mkdir()
    notes = [{"round_trip": 0.002, "ahead": ahead}]
    for second in range(10):
        counters = dict.fromkeys(("busy", "idle", "stolen", "disk", "ranks", "nodes", "bytes net"), second)
        notes.append({**counters, "time": 1000 + ahead + second, "packets net": 500 * second})
    (folder / "machine.json").write_text("".join(json.dumps(note) + "\n" for note in notes))
    spans = [("o", 10), ("w", 90), ("o", water_ms), ("i", 10), ("w", 40), ("i", 10)]
    spans += [("w", 840 - water_ms), ("c", 0)]
    words = " ".join(f"{letter}:{ms * 1000}:{ms * 1000 * (letter != 'w')}" for letter, ms in spans)
    (folder / "0.spans").write_text("".join(f"{n} {1000 + ahead + n} {words}\n" for n in range(1, 9)))
    return records.read(folder)


class Phases(unittest.TestCase):
    def test_the_slow_machine_is_the_tail_and_not_the_one_whose_clock_is_ahead(self):
        with tempfile.TemporaryDirectory() as name:
            machines = [machine(Path(name, str(n)), 5 * (n == 3), 700 if n == 7 else 70) for n in range(20)]
        text = table.describe(machines, skip=4)
        self.assertIn("took 1,000 ms (mean 1,000, longest 1,000), 9.7 times the limit of 103", text)
        self.assertIn("| Water | 170 | 170 | 800 |", text)
        self.assertIn("| Ice | 230 | 230 | 860 | 40.0 | 40.0 |", text)
        self.assertIn(f"{name}/7: last 8 times", text)
        self.assertIn("| packets on net | 500 | 500 |", text)

    def test_a_real_run_is_watched_and_its_spans_fill_its_steps(self):
        with tempfile.TemporaryDirectory() as name:
            ocean = [BUILD / "bin" / "fdsm-ocean", "--serial", "--steps", "3", "--spans", name]
            watch = [PHASES, "watch", name, "--port", free_port(), "--"]
            subprocess.run([*watch, *ocean], check=True, capture_output=True)
            noted = records.read(Path(name))
        self.assertTrue(noted.samples)
        (rank,) = noted.ranks
        self.assertEqual(list(rank), [1, 2, 3])
        self.assertEqual([span.phase for span in rank[2] if not span.computes].count("Ice"), 120)
        self.assertGreater(table.computing(rank[2]), 0)
