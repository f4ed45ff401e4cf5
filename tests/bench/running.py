"""Running `fdsm bench` from a test."""

import os
import subprocess
import tempfile

from comparison.rig import Figures, last_with
from user import BUILD

FDSM = str(BUILD / "bin" / "fdsm")
WRONG_ANSWER = 3
SMALL_TIDEWATER = "--rank-size 4M --hot-pages 400 --threads 2"


def fdsm(arguments: str) -> "subprocess.CompletedProcess[str]":
    # A run that fails keeps its temporary folder.
    with tempfile.TemporaryDirectory() as folder:
        command = [FDSM, *(FDSM if word == "FDSM" else word for word in arguments.split())]
        return subprocess.run(command, capture_output=True, text=True, env={**os.environ, "TMPDIR": folder})


def figures_of(run: "subprocess.CompletedProcess[str]") -> Figures:
    assert run.returncode == 0, run.stderr
    return last_with("workload", run.stdout.splitlines()[-1:])
