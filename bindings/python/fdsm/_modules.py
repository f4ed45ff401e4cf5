"""Tells the library of the program's own modules, so that it knows when a variable may have been renamed."""

from __future__ import annotations

import contextlib
import sys
import sysconfig
import traceback
from collections.abc import Iterator
from pathlib import Path

_STANDARD = sysconfig.get_path("stdlib")


def file_of(module: object) -> str:
    """Empty if it has none. A lazy module stays unloaded."""
    try:
        return str(object.__getattribute__(module, "__file__") or "")
    except AttributeError:
        return ""


def is_installed(file: str) -> bool:
    return file.startswith(_STANDARD) or "-packages/" in file


class Modules:
    def __init__(self) -> None:
        self._seen: set[str] = set()
        self._loaded = 0

    def new(self) -> Iterator[tuple[str, bytes]]:
        """Their names and texts. An installed package counts if this call has come through it."""
        if self._loaded == len(sys.modules):
            return
        if self._loaded == 0 and sys.argv[:1] == ["-c"] and len(sys.argv) < len(sys.orig_argv):
            yield "__main__", ascii(sys.orig_argv[-len(sys.argv)]).encode()
        self._loaded = len(sys.modules)
        frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
        callers = {str(frame.f_globals.get("__name__")).partition(".")[0] for frame in frames}
        for name, module in list(sys.modules.items()):
            file, package = file_of(module), name.partition(".")[0]
            counts = not is_installed(file) or (package in callers and "-packages/" in file)
            if counts and file.endswith(".py") and package != __package__ and name not in self._seen:
                self._seen.add(name)
                with contextlib.suppress(OSError):
                    yield name, Path(file).read_bytes()
