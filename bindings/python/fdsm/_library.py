"""Finds libfdsm, and declares what fdsm.h declares."""

import ctypes
import os
import shutil
from collections.abc import Iterator
from ctypes import POINTER, c_char, c_char_p, c_int, c_int32, c_int64, c_size_t, c_uint32, c_uint64, c_void_p
from pathlib import Path

_SONAME = "libfdsm.so.0"


class ArrayEntry(ctypes.Structure):
    """fdsm_array_t."""

    _fields_ = [
        ("name", c_char * 64),
        ("type", c_int32),
        ("dimensions", c_int32),
        ("shape", c_uint64 * 7),
        ("offset", c_uint64),
        ("bytes", c_uint64),
    ]


class Tiling(ctypes.Structure):
    """fdsm_tiling_t."""

    _fields_ = [
        ("type", c_int32),
        ("dimensions", c_int32),
        ("shape", c_uint64 * 7),
        ("halo", c_int32 * 7),
        ("parts", c_int32 * 7),
        ("periodic", c_int32 * 7),
        ("flags", c_int32),
    ]


class TileEntry(ctypes.Structure):
    """fdsm_tile_t."""

    _fields_ = [
        ("data", c_void_p),
        ("extent", c_int64 * 7),
        ("first", c_int64 * 7),
        ("count", c_int64 * 7),
        ("parts", c_int32 * 7),
        ("id", c_uint64),
    ]


Callback = ctypes.CFUNCTYPE(c_int, c_void_p)
_WORD = POINTER(c_uint64)
_ENTRY = POINTER(ArrayEntry)
_BOX: list[type] = [c_void_p, c_char_p, c_int, c_int, POINTER(c_int64), POINTER(c_int64), c_void_p]
_SIGNATURES: dict[str, tuple[type | None, list[type]]] = {
    "attach": (c_int, [c_char_p, POINTER(c_void_p)]),
    "serve_parent": (None, [c_int]),
    "drop": (None, [c_void_p]),
    "detach": (c_int, [c_void_p]),
    "size": (c_uint64, [c_void_p]),
    "rank": (c_int, [c_void_p]),
    "ranks": (c_int, [c_void_p]),
    "set_timeout": (c_int, [c_void_p, c_uint32]),
    "interrupt": (c_int, [c_void_p]),
    "strerror": (c_char_p, [c_int]),
    "last_error": (c_char_p, []),
    "map": (c_int, [c_void_p, POINTER(c_void_p)]),
    "sync": (c_int, [c_void_p]),
    "prefetch": (c_int, [c_void_p, c_uint64, c_size_t, c_int]),
    "read": (c_int, [c_void_p, c_uint64, c_void_p, c_size_t]),
    "write": (c_int, [c_void_p, c_uint64, c_void_p, c_size_t]),
    "fetch_add": (c_int, [c_void_p, c_uint64, c_uint64, _WORD]),
    "compare_swap": (c_int, [c_void_p, c_uint64, c_uint64, c_uint64, _WORD]),
    "wait_at_least": (c_int, [c_void_p, c_uint64, c_uint64]),
    "lock": (c_int, [c_void_p, c_uint32]),
    "wait_at_least_signed": (c_int, [c_void_p, c_uint64, ctypes.c_int64]),
    "abandon": (c_int, [c_void_p, c_uint32]),
    "unlock": (c_int, [c_void_p, c_uint32]),
    "barrier": (c_int, [c_void_p]),
    "step": (c_int, [c_void_p, c_uint64]),
    "checkpoint_due": (c_int, [c_void_p, c_uint64, POINTER(c_int)]),
    "checkpoint": (c_int, [c_void_p, c_uint64]),
    "checkpoint_start": (c_int, [c_void_p, c_uint64]),
    "checkpoint_wait": (c_int, [c_void_p]),
    "before_checkpoint": (c_int, [c_void_p, Callback, c_void_p]),
    "restore": (c_int, [c_void_p, _WORD]),
    "protect_later": (c_int, [c_void_p, c_char_p]),
    "protect_new": (c_int, [c_void_p, c_char_p, c_void_p, c_size_t, c_char_p]),
    "protect_as": (c_int, [c_void_p, c_char_p, c_void_p, c_size_t, c_char_p]),
    "protect": (c_int, [c_void_p, c_char_p, c_void_p, c_size_t]),
    "keep_files": (c_int, [c_void_p, c_char_p]),
    "keep_stream": (c_int, [c_void_p, c_char_p, Callback, c_void_p]),
    "note_repeatable": (c_int, [c_void_p, Callback, c_void_p]),
    "allreduce": (c_int, [c_void_p, c_void_p, c_size_t, c_int, c_int]),
    "broadcast": (c_int, [c_void_p, c_void_p, c_size_t, c_int]),
    "array_create": (c_int, [c_void_p, c_char_p, c_int, c_int, _WORD, _ENTRY]),
    "array_find": (c_int, [c_void_p, c_char_p, _ENTRY]),
    "array_release": (c_int, [c_void_p, c_char_p]),
    "array_list": (c_int, [c_void_p, _ENTRY, c_size_t, POINTER(c_size_t)]),
    "array_get": (c_int, _BOX),
    "array_put": (c_int, _BOX),
    "tile_open": (c_int, [c_void_p, c_char_p, POINTER(Tiling), POINTER(TileEntry)]),
    "tile_refresh": (c_int, [c_void_p, POINTER(TileEntry)]),
    "type_name": (c_char_p, [c_int]),
    "counter": (c_int, [c_void_p, c_char_p, _WORD]),
}


def _prefixes() -> Iterator[Path]:
    """Where fdsm may be installed: around this package, or around the `fdsm` command."""
    yield from list(Path(__file__).resolve().parents)[4:5]  # PREFIX/lib/python3/dist-packages/fdsm
    if command := shutil.which("fdsm"):
        yield Path(command).resolve().parent.parent


def _locate() -> str:
    if named := os.environ.get("FDSM_LIBRARY"):
        return named
    for prefix in _prefixes():
        for folder in ("lib", "lib64", f"lib/{os.uname().machine}-linux-gnu"):
            if (prefix / folder / _SONAME).exists():
                return str(prefix / folder / _SONAME)
    return _SONAME


def _load() -> ctypes.CDLL:
    try:
        # Or it would not hear of an HDF5 that is imported later, until the restore.
        library = ctypes.CDLL(_locate(), ctypes.RTLD_GLOBAL)
    except OSError as error:
        raise ImportError(
            f"{error}; put the fdsm command on PATH, or set FDSM_LIBRARY to the library"
        ) from None
    for name, (result, arguments) in _SIGNATURES.items():
        function = getattr(library, "fdsm_" + name)
        function.restype, function.argtypes = result, arguments
    return library


c = _load()
