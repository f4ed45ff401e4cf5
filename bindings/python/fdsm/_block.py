"""The block, its arrays and its locks. Each call means what it does in fdsm.h."""

from __future__ import annotations

import contextlib
import ctypes
import itertools
import math
import operator
import os
from collections.abc import Callable, Iterator, Sequence
from ctypes import c_size_t, c_uint64, c_void_p
from dataclasses import dataclass
from typing import Any, Literal, TypeVar, cast

import numpy as np
from numpy.typing import DTypeLike, NDArray

from ._errors import HolderDied, Invalid, check
from ._interrupts import call_interruptibly
from ._library import ArrayEntry, c

_DTYPES: dict[int, np.dtype[Any]] = {
    code: np.dtype(c.fdsm_type_name(code).decode())
    for code in itertools.takewhile(c.fdsm_type_name, itertools.count(1))
}
_TYPE_CODES = {dtype: code for code, dtype in _DTYPES.items()}
_DETACH_LIMIT_MS = 1000
_OPS = {"sum": 1, "min": 2, "max": 3}
_Values = TypeVar("_Values", bound="complex | np.number[Any] | NDArray[Any]")


def _unsigned(what: str, value: int, bits: int = 64) -> int:
    """ctypes would silently wrap a number that does not fit."""
    number = operator.index(value)
    if number < 0 or number >> bits:
        raise Invalid(f"{what} must be 0 to 2**{bits} - 1, not {number}")
    return number


def _text(value: str | os.PathLike[str]) -> bytes:
    encoded = os.fsencode(value)
    if b"\0" in encoded:
        raise Invalid(f"{value!r} holds a null character")
    return encoded


def _type_code(dtype: DTypeLike) -> int:
    code = _TYPE_CODES.get(np.dtype(dtype))
    if code is None:
        raise Invalid(f"arrays hold {', '.join(map(str, _TYPE_CODES))}; not {np.dtype(dtype)}")
    return code


@contextlib.contextmanager
def _in_c_order(array: NDArray[Any]) -> Iterator[NDArray[Any]]:
    """For a call that changes it. One that times out has changed a part, which its repeat leaves alone."""
    if not array.flags.writeable:
        raise Invalid("this call works in place, and the array is read-only")
    packed = array if array.flags.c_contiguous else array.copy()
    try:
        yield packed
    finally:
        if packed is not array:
            array[...] = packed


@dataclass(frozen=True)
class ArrayInfo:
    """A named array. `offset` is in bytes from the start of the block."""

    name: str
    dtype: np.dtype[Any]
    shape: tuple[int, ...]
    offset: int

    @classmethod
    def _of(cls, entry: ArrayEntry) -> ArrayInfo:
        return cls(
            os.fsdecode(entry.name), _DTYPES[entry.type], tuple(entry.shape[: entry.dimensions]), entry.offset
        )


class _Attachment:
    """An fdsm_t. The Block and every view refer to it, and it detaches when the last of them has gone."""

    def __init__(self, handle: int) -> None:
        self.handle = handle
        self._pid = os.getpid()
        self._base: int | None = None

    def __del__(self, getpid: Callable[[], int] = os.getpid, library: ctypes.CDLL = c) -> None:
        # The defaults outlive this module at exit. A forked child does not own its parent's attachment.
        if getpid() == self._pid:
            library.fdsm_detach(self.handle)

    def call(self, function: Callable[..., int], *arguments: object) -> None:
        check(call_interruptibly(function, self.handle, arguments))

    @property
    def base(self) -> int:
        if self._base is None:
            base = c_void_p()
            self.call(c.fdsm_map, base)
            self._base = base.value
        return self._base or 0

    def view(self, offset: int, shape: tuple[int, ...], dtype: np.dtype[Any]) -> NDArray[Any]:
        interface = {"version": 3, "data": (self.base + offset, False), "shape": shape, "typestr": dtype.str}
        return np.asarray(_Region(interface, self))


@dataclass
class _Region:
    """The `base` of a view, which keeps the mapping alive."""

    __array_interface__: dict[str, object]
    attachment: _Attachment


class Block:
    """An attachment to this host's node. Thread-safe; calls release the GIL while they wait."""

    def __init__(self, socket: str | os.PathLike[str] | None = None) -> None:
        handle = c_void_p()
        check(c.fdsm_attach(None if socket is None else _text(socket), handle))
        self._attachment: _Attachment | None = _Attachment(handle.value or 0)
        self.size: int = c.fdsm_size(handle)
        self.rank: int = c.fdsm_rank(handle)
        self.ranks: int = c.fdsm_ranks(handle)

    @property
    def _open(self) -> _Attachment:
        if self._attachment is None:
            raise Invalid("the block is closed")
        return self._attachment

    def close(self) -> None:
        """Saves this process's stores. Views stay valid: the process detaches when the last has gone."""
        if self._attachment is not None:
            try:
                self.sync()
            finally:
                self._abandon()

    def _abandon(self) -> None:
        # Nothing can interrupt the detach, so it must not wait for ever on a cluster that is gone.
        c.fdsm_set_timeout(self._open.handle, _DETACH_LIMIT_MS)
        self._attachment = None

    def __enter__(self) -> Block:
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if kind is KeyboardInterrupt and self._attachment is not None:
            self._abandon()
        self.close()

    def set_timeout(self, seconds: float | None) -> None:
        """Limits how long each later call waits. None, the default, waits for ever."""
        if seconds is not None and not seconds > 0:
            raise Invalid(f"a timeout must be above zero, or None, not {seconds}")
        milliseconds = _unsigned("a timeout in ms", math.ceil((seconds or 0) * 1000), 32)
        self._open.call(c.fdsm_set_timeout, milliseconds)

    def array(self, name: str, shape: int | Sequence[int], dtype: DTypeLike = np.float64) -> NDArray[Any]:
        """Finds or makes the array. The result is the shared memory itself, not a copy."""
        code = _type_code(dtype)
        extents = [
            _unsigned("an extent", extent) for extent in (shape if isinstance(shape, Sequence) else [shape])
        ]
        entry = ArrayEntry()
        self._open.call(
            c.fdsm_array_create, _text(name), code, len(extents), (c_uint64 * len(extents))(*extents), entry
        )
        return self._view(entry)

    def __getitem__(self, name: str) -> NDArray[Any]:
        """An array that exists already."""
        entry = ArrayEntry()
        self._open.call(c.fdsm_array_find, _text(name), entry)
        return self._view(entry)

    def __contains__(self, name: str) -> bool:
        return name in self.arrays()

    def _view(self, entry: ArrayEntry) -> NDArray[Any]:
        info = ArrayInfo._of(entry)
        return self._open.view(info.offset, info.shape, info.dtype)

    def arrays(self) -> dict[str, ArrayInfo]:
        """Every array, in the order of their offsets."""
        count = c_size_t()
        self._open.call(c.fdsm_array_list, None, 0, count)
        entries = (ArrayEntry * count.value)()
        self._open.call(c.fdsm_array_list, entries, len(entries), count)
        return {info.name: info for info in map(ArrayInfo._of, entries)}

    def map(self) -> NDArray[np.uint8]:
        """The whole block, as bytes."""
        return self._open.view(0, (self.size,), np.dtype(np.uint8))

    def offset_of(self, view: NDArray[Any]) -> int:
        """Where a view's first element lies, for the calls that take an offset: `offset_of(counts[3:])`."""
        offset: int = view.__array_interface__["data"][0] - self._open.base
        if not 0 <= offset < self.size:
            raise Invalid("this is a copy, not a view of the block; index with slices")
        return offset

    def sync(self) -> None:
        """Returns once every earlier store of this process is saved."""
        self._open.call(c.fdsm_sync)

    def prefetch(self, view: NDArray[Any], for_writing: bool = False) -> None:
        """A hint that a contiguous view will be used soon. Does not wait."""
        if not view.flags.forc:
            raise Invalid("prefetch takes a contiguous view")
        self._open.call(c.fdsm_prefetch, self.offset_of(view), view.nbytes, for_writing)

    def read(self, offset: int, count: int) -> bytes:
        if _unsigned("a count", count) > self.size:
            raise Invalid(f"cannot read {count} bytes from a block of {self.size}")
        buffer = ctypes.create_string_buffer(operator.index(count))
        self._open.call(c.fdsm_read, _unsigned("an offset", offset), buffer, len(buffer))
        return buffer.raw

    def write(self, offset: int, data: bytes | bytearray | memoryview | NDArray[Any]) -> None:
        """Returns once the bytes are saved."""
        raw = data.tobytes() if isinstance(data, np.ndarray) else bytes(memoryview(data))
        self._open.call(c.fdsm_write, _unsigned("an offset", offset), raw, len(raw))

    def _word(self, function: Callable[..., int], *arguments: object) -> int:
        word = c_uint64()
        self._open.call(function, *arguments, word)
        return word.value

    def fetch_add(self, offset: int, delta: int) -> int:
        """Adds modulo 2**64, so `delta` may be negative. Returns the word that was there."""
        return self._word(c.fdsm_fetch_add, _unsigned("an offset", offset), operator.index(delta))

    def compare_swap(self, offset: int, expected: int, desired: int) -> int:
        """Returns the word that was there."""
        words = _unsigned("a word", expected), _unsigned("a word", desired)
        return self._word(c.fdsm_compare_swap, _unsigned("an offset", offset), *words)

    def wait_at_least(self, offset: int, value: int) -> None:
        self._open.call(c.fdsm_wait_at_least, _unsigned("an offset", offset), _unsigned("a word", value))

    def lock(self, number: int, repair: Callable[[], object] | None = None) -> Lock:
        """One of the block's locks, not yet held: `with block.lock(7): ...`."""
        return Lock(self, number, repair)

    def barrier(self) -> None:
        """Waits for all ranks. Saves nothing."""
        self._open.call(c.fdsm_barrier)

    def allreduce(self, values: _Values, op: Literal["sum", "min", "max"] = "sum") -> _Values:
        """A barrier that combines every rank's number, or array in place. Returns the result."""
        if op not in _OPS:
            raise Invalid(f"op must be one of {', '.join(_OPS)}; not {op!r}")
        if not isinstance(values, (np.ndarray, np.number, int, float, complex)):
            raise Invalid(f"allreduce takes a number or a NumPy array, not {type(values).__name__}")
        with _in_c_order(np.asarray(values)) as array:
            code = _type_code(array.dtype)
            self._open.call(c.fdsm_allreduce, array.ctypes.data, array.size, code, _OPS[op])
        if isinstance(values, np.ndarray):
            return cast(_Values, values)
        return cast(_Values, array[()] if isinstance(values, np.number) else array.item())

    def broadcast(self, data: NDArray[Any] | bytearray, root: int = 0) -> None:
        """A barrier that copies the root's data over every other rank's, which must be as long."""
        if isinstance(data, bytearray):
            data = np.frombuffer(data, np.uint8)
        if not isinstance(data, np.ndarray) or data.dtype.hasobject:
            raise Invalid("broadcast works in place, on a bytearray or a NumPy array that holds no objects")
        with _in_c_order(data) as array:
            self._open.call(c.fdsm_broadcast, array.ctypes.data, array.nbytes, _unsigned("a root", root, 31))

    def checkpoint(self, step: int) -> None:
        """A barrier that saves all stores and keeps the block as it stands."""
        self._open.call(c.fdsm_checkpoint, _unsigned("a step", step))

    def restore(self) -> int:
        """Puts the block back to the last checkpoint and returns its step. With none, takes one as step 0."""
        return self._word(c.fdsm_restore)

    def counter(self, name: str) -> int:
        """What this process's node has done since it started, such as "saves"."""
        return self._word(c.fdsm_counter, _text(name))


class Lock:
    """A fair lock, held by a process.

    If the last holder died inside, acquire() calls `repair` with the lock held, or else raises HolderDied.
    An exception leaves the lock held, so that nobody takes the half-changed data for whole.
    """

    def __init__(self, block: Block, number: int, repair: Callable[[], object] | None = None) -> None:
        self._block = block
        self._number = _unsigned("a lock's number", number, 32)
        self._repair = repair

    def acquire(self) -> None:
        try:
            self._block._open.call(c.fdsm_lock, self._number)
        except HolderDied:
            if self._repair is None:
                raise
            self._repair()

    def release(self) -> None:
        """Saves this process's stores first."""
        self._block._open.call(c.fdsm_unlock, self._number)

    def __enter__(self) -> Lock:
        self.acquire()
        return self

    def __exit__(self, *_: object) -> None:
        self.release()


def attach(socket: str | os.PathLike[str] | None = None) -> Block:
    """Connects to this host's node. By default that is $FDSM_SOCKET, which `fdsm run` sets."""
    return Block(socket)
