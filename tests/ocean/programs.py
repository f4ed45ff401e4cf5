"""Runs the ocean programs and reads their figures."""

import functools
import subprocess
import tempfile
import unittest
from pathlib import Path

from user import BUILD

BIN = BUILD / "bin"
OCEAN = str(BIN / "fdsm-ocean")
FDSM = str(BIN / "fdsm")
# Two tracers, so that three steps come round to the first again.
SMALL = ("--grid", "96x48x6", "--fields", "7")
SHORT = (*SMALL, "--steps", "3")
TIME_LIMIT = 240

Result = subprocess.CompletedProcess[str]


def run(*command: str) -> Result:
    return subprocess.run(command, capture_output=True, text=True, timeout=TIME_LIMIT, check=False)


def figures(result: Result) -> dict[str, str]:
    """The words of the one line of figures that a successful run ends with."""
    lines = [line for line in result.stdout.splitlines() if line.startswith("digest=")]
    if result.returncode != 0 or len(lines) != 1:
        raise AssertionError(f"{result.args} ended with {result.returncode}:\n{result.stdout}{result.stderr}")
    return dict(word.split("=") for word in lines[0].split())


@functools.cache
def serial_digest(*options: str) -> str:
    return figures(run(OCEAN, "--serial", *options))["digest"]


class OceanTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="fdsm-ocean-")))

    def assert_serial_digest(self, result: Result, options: tuple[str, ...] = SHORT) -> None:
        self.assertEqual(figures(result)["digest"], serial_digest(*options))

    def assert_refused(self, result: Result, *causes: str) -> None:
        self.assertGreater(result.returncode, 0, result.stdout + result.stderr)
        self.assertNotIn("digest=", result.stdout)
        for cause in causes:
            self.assertIn(cause, result.stderr)
