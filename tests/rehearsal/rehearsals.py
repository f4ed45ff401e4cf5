"""Rehearses small models."""

import os
import sys
import tempfile
import textwrap
from pathlib import Path

from landlock import REHEARSE
from user import FDSM, UserTest, attempt

MPIRUN = "mpirun --allow-run-as-root --oversubscribe --bind-to none --mca btl self,vader -n 2"
RUN = FDSM, "run", "-n", 1, "--size", "16M", "--no-bind"
MODEL = "--", sys.executable, "model.py"
HEAD = """
import fdsm, numpy, os, sys, time
block, is_mended = fdsm.attach(), "IS_MENDED" in os.environ
def append(name, text):
    with open(name, "a") as file:
        file.write(text)
def steps(first):
    for step in range(first + 1, 5):
        yield step
        block.step(step)
"""


class RehearsalTest(UserTest):
    """The working folder is `work`, and rehearsals make theirs in `scratch`."""

    def setUp(self):
        super().setUp()
        self.work = self.folder / "work"
        self.work.mkdir()
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="fdsm-")))
        self.environment = os.environ | {"TMPDIR": str(self.scratch)}

    def write_model(self, code):
        (self.work / "model.py").write_text(HEAD + textwrap.dedent(code))

    def rehearse(self, status, words, *command, options=(), **variables):
        """Returns all that it printed."""
        ended, output = attempt(
            FDSM, *REHEARSE, *options, "--", *command, cwd=self.work, env=self.environment | variables
        )
        self.assertIn(words, output)
        self.assertEqual(ended, status, output)
        return output
