"""Finds the compiler and the MPI that are newer than Debian's. A test that lacks them is skipped."""

import os
import unittest
from pathlib import Path


def newest(name: str) -> Path:
    """The prefix of "gfortran14" or "mpich5"."""
    if not os.environ.get("FDSM_NEWEST_TOOLS"):
        raise unittest.SkipTest("run packaging/install-newest-tools.sh DIR, and set FDSM_NEWEST_TOOLS=DIR")
    return Path(os.environ["FDSM_NEWEST_TOOLS"]).resolve() / name
