"""Tells the library when this process is a worker of multiprocessing."""

import multiprocessing
import os

from ._library import c


def announce_worker() -> None:
    process = multiprocessing.current_process()
    # A spawned worker has no parent_process() while it imports the program.
    if multiprocessing.parent_process() or getattr(process, "_inheriting", False):
        c.fdsm_serve_parent()
    # A pool ends its workers with SIGTERM.
    if process.daemon and "FDSM_RANK" in os.environ:
        os.environ["FDSM_WORKER"] = "1"
