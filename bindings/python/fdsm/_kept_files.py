"""The buffers of Python's file objects, which the C library cannot see."""

import contextlib
import fcntl
import gc
import io
import itertools
import operator
import os
import stat
import sys
import threading
import traceback
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

from ._errors import Invalid

_Inode = tuple[int, int]
_WITHOUT_FLUSH = {"bz2": "BZ2File", "lzma": "LZMAFile"}
_ZSTD = dict.fromkeys(("compression.zstd", "backports.zstd", "pyzstd"), "ZstdFile")
_XZ = b"\xfd7zXZ"
_is_stream = partial(type.__subclasscheck__, io.IOBase.__mro__[1])


def _inode(file: int | bytes) -> _Inode | None:
    try:
        status = os.stat(file)
    except OSError:
        return None
    return status.st_dev, status.st_ino


def _is_output(descriptor: int) -> bool:
    """A named file that may be written. The C library flushes the standard streams."""
    with contextlib.suppress(OSError):
        status = os.fstat(descriptor)
        is_named = descriptor > 2 and stat.S_ISREG(status.st_mode) and status.st_nlink != 0
        return is_named and fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY
    return False


def _path(descriptor: int) -> bytes:
    with contextlib.suppress(OSError):
        return os.readlink(b"/proc/self/fd/%d" % descriptor)
    return b""


def _descriptor(stream: io.IOBase) -> int:
    """Negative for one that has no file, is closed or is half made, whatever it raises then."""
    with contextlib.suppress(Exception):
        return stream.fileno()
    return -1


def _classes(**names: str) -> tuple[type, ...]:
    """Those whose modules the program has imported."""
    found = (getattr(sys.modules.get(module), name, None) for module, name in names.items())
    return tuple(kind for kind in found if kind is not None)


def _compressors() -> tuple[type, ...]:
    return _classes(gzip="GzipFile", **_WITHOUT_FLUSH, **_ZSTD)


def tracked(is_wanted: Callable[[type], bool]) -> Iterator[Any]:
    """Give it a built-in, and hand the result straight to list(), so that no other thread runs in between.

    The collector also lists tuples that are being built, which must have no second reference when they grow.
    """
    things: list[object] = []
    fill = map(things.extend, map(gc.get_objects, [None]))
    empty = map(operator.methodcaller("clear"), [things])
    return itertools.chain(fill, itertools.compress(things, map(is_wanted, map(type, things))), empty)


def _file_objects(things: list[Any]) -> Iterator[io.IOBase]:
    """Asking any other kind of stream for its descriptor may have effects."""
    kinds = io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom, *_compressors()
    return (thing for thing in things if _is_stream(type(thing)) and issubclass(type(thing), kinds))


def _is_writable(stream: io.IOBase) -> bool:
    with contextlib.suppress(ValueError):  # Another thread has just closed it.
        return stream.writable()
    return False


def _layers(stream: object) -> int:
    inner = (getattr(stream, name, None) for name in ("buffer", "raw", "fileobj", "_fp"))
    return 1 + max((_layers(one) for one in inner if one is not None), default=0)


def _local_variables() -> list[object]:
    tops = sys._current_frames()
    tops[threading.get_ident()] = sys._getframe(2)  # A cycle through these two would keep files open.
    frames = [frame for top in tops.values() for frame, _ in traceback.walk_stack(top)]
    return [thing for frame in frames for thing in list(frame.f_locals.values())]


def _within_reach() -> list[object]:
    """The collector does not list what gc.freeze() has set apart, and nothing can put that back as it was."""
    found: dict[int, object] = {}
    things = list(tracked(partial(operator.is_not, tuple))) + [sys.modules] + _local_variables()
    while new := {id(thing): thing for thing in things if id(thing) not in found and gc.is_tracked(thing)}:
        found.update(new)
        things = gc.get_referents(*new.values())
    return list(found.values())


def _begin_stream(file: Any, path: bytes) -> None:
    """These compressors give up their data only as a stream ends. Readers take a row of streams for one."""
    old = file._compressor
    if isinstance(file, _classes(lzma="LZMAFile")):
        file._fp.flush()
        with open(f"/proc/self/fd/{file.fileno()}", "rb") as text:
            if text.read(len(_XZ)) != _XZ:
                raise Invalid(f"lzma can be flushed only in the xz format; close {os.fsdecode(path)} first")
    file._compressor = type(old)()
    file._fp.write(old.flush())


def _end_frame(file: Any) -> None:
    file.flush(file.FLUSH_FRAME)


class KeptFiles:
    def __init__(self) -> None:
        self.paths: set[bytes] = set()
        self._prefixes: tuple[bytes, ...] = ()
        self._streams: WeakSet[io.IOBase] = WeakSet()
        self._frozen = 0
        self._last_inodes: dict[_Inode | None, bytes] = {}
        self._stream_starts: WeakKeyDictionary[io.IOBase, int] = WeakKeyDictionary()

    def add_prefix(self, prefix: bytes) -> None:
        folder, name = os.path.split(prefix)
        if name in (b".", b".."):
            folder, name = prefix, b""
        self._prefixes = tuple({*self._prefixes, os.path.join(os.path.realpath(folder), name)})

    def flush(self) -> None:
        """Finds the file objects that are open on any file, however the program came by them."""
        inodes = self._last_inodes | {_inode(path): path for path in list(self.paths)}
        descriptors = list(map(int, os.listdir("/proc/self/fd")))
        if self._prefixes:
            named = zip(descriptors, map(_path, descriptors))
            inodes |= {_inode(fd): path for fd, path in named if path.startswith(self._prefixes)}
        paths = {fd: inodes[inode] for fd in descriptors if (inode := _inode(fd)) and inode in inodes}
        self._last_inodes = {_inode(fd): path for fd, path in paths.items()}  # One may be rotated.
        others = set(filter(_is_output, descriptors))
        if not paths and not others:
            return
        # A new wrapper may be put round an old file at any time. The slower search is not needed for that.
        frozen = gc.get_freeze_count()
        things = list(tracked(_is_stream)) if frozen == self._frozen else _within_reach()
        self._streams.update(_file_objects(things))
        self._frozen = frozen
        # Each is asked once, since other threads open and close theirs meanwhile.
        found = [(one, _descriptor(one)) for one in list(self._streams)]
        found = [(one, fd) for one, fd in found if (fd in paths or fd in others) and _is_writable(one)]
        # Only a restore can make a compressed file fit to go on, so there is no use in touching any other.
        others -= {fd for one, fd in found if isinstance(one, _compressors())}
        streams = [one for one, fd in found if fd in paths or fd in others]
        for stream in sorted(streams, key=_layers, reverse=True):
            if isinstance(stream, _classes(**_WITHOUT_FLUSH)):
                if stream.tell() != self._stream_starts.get(stream, 0):
                    _begin_stream(stream, paths[stream.fileno()])
                self._stream_starts[stream] = stream.tell()
            try:
                stream.flush()
            except ValueError:
                if _descriptor(stream) >= 0:
                    raise
            if isinstance(stream, _classes(**_ZSTD)):
                _end_frame(stream)


def _flush_before_fork() -> None:
    """Or a child's checkpoint would write what its parent writes again."""
    with contextlib.suppress(OSError, RuntimeError):  # A checkpoint will meet that too.
        KeptFiles().flush()


os.register_at_fork(before=_flush_before_fork)
