"""Tells the library when this process is a worker of multiprocessing."""

import contextlib
import multiprocessing
import os
from pathlib import Path

from ._library import c


def _program() -> int:
    """The nearest forebear that is neither a fork server nor a spawned worker."""
    pid = os.getppid()
    helpers = b"\0from multiprocessing.spawn import ", b"\0from multiprocessing.forkserver import "
    with contextlib.suppress(OSError):
        while any(helper in Path(f"/proc/{pid}/cmdline").read_bytes() for helper in helpers):
            pid = int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[1])
    return pid


def announce_worker() -> None:
    process = multiprocessing.current_process()
    # A spawned worker has no parent_process() while it imports the program.
    if multiprocessing.parent_process() or getattr(process, "_inheriting", False):
        c.fdsm_serve_parent(_program())
    # A pool ends its workers with SIGTERM.
    if process.daemon and "FDSM_RANK" in os.environ:
        os.environ["FDSM_WORKER"] = "1"
