"""The buffers of kept files. The C library cannot see those of Python's file objects."""

import contextlib
import gc
import io
import os
from collections.abc import Iterable
from weakref import WeakSet

_Inode = tuple[int, int]


def _inode(file: int | bytes) -> _Inode | None:
    try:
        status = os.stat(file)
    except OSError:
        return None
    return status.st_dev, status.st_ino


def _descriptor(stream: io.IOBase) -> int | None:
    with contextlib.suppress(OSError, ValueError, AttributeError):
        return stream.fileno()
    return None


class KeptFiles:
    def __init__(self) -> None:
        self.paths: set[bytes] = set()
        self._streams: WeakSet[io.IOBase] = WeakSet()

    def flush(self) -> None:
        """Finds the file objects that are open on those paths, however the program came by them."""
        if not self.paths:
            return
        inodes = set(map(_inode, list(self.paths))) - {None}
        descriptors = {fd for fd in map(int, os.listdir("/proc/self/fd")) if _inode(fd) in inodes}
        streams: Iterable[io.IOBase] = list(self._streams)
        # Looking at every object takes long, so it is done only for a descriptor that is new.
        if not descriptors <= set(map(_descriptor, streams)):
            kinds = io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom, io.FileIO
            streams = (thing for thing in gc.get_objects() if issubclass(type(thing), kinds))
        self._streams = WeakSet(stream for stream in streams if _descriptor(stream) in descriptors)
        for stream in list(self._streams):
            stream.flush()
