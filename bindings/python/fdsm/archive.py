"""Reads the copies that `fdsm run --archive` makes. It needs only NumPy, so this file also works by itself.

for step in fdsm.archive.steps("archive"):
    print(step, fdsm.archive.open_copy("archive", step)["ice"].mean())
"""

import json
import math
import os
import re
import zlib
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any, Optional, Union
from urllib.parse import unquote

import numpy as np
from numpy.typing import NDArray

__all__ = ["Copy", "Damaged", "open_copy", "steps"]

_PAGE = 4096
_PIECE = np.dtype([("in_file", "<u8"), ("first_page", "<u4"), ("checksum", "<u4"), ("present", "u1", 32)])
_PIECE_PAGES = 256
_Folder = Union[str, "os.PathLike[str]"]


class Damaged(ValueError):
    """A file of the copy is missing, is cut short, or fails its checksum."""


class Copy(Mapping[str, NDArray[Any]]):
    """One checkpoint's arrays, by name. Each is read and checked when it is asked for, and comes whole, in C
    order and without halos."""

    def __init__(self, folder: _Folder) -> None:
        self.folder = Path(folder)
        line, _, checksum = self._read("manifest").partition(b"\n")
        self._require(checksum == b"%08x\n" % zlib.crc32(line), "manifest")
        manifest = json.loads(line)
        if manifest["format"] != 1:
            raise ValueError(f"{self.folder} was written by a later version of fdsm")
        self.step: int = manifest["step"]
        self.size: int = manifest["block_bytes"]
        self._seals = manifest["parts"]
        self._indexes: dict[int, NDArray[Any]] = {}
        text = self._read("arrays.json")
        self._require(zlib.crc32(text) == manifest["arrays"]["checksum"], "arrays.json")
        self._arrays = {
            unquote(entry["name"], errors="surrogateescape"): entry
            for entry in json.loads(text)
            if not re.fullmatch(r"(#spare|.*#tiles|#edge.*\.)\d+", entry["name"])
        }

    def __iter__(self) -> Iterator[str]:
        return iter(self._arrays)

    def __len__(self) -> int:
        return len(self._arrays)

    def __contains__(self, name: object) -> bool:
        return name in self._arrays

    def __repr__(self) -> str:
        return f"<the copy of step {self.step}, with {', '.join(self) or 'no arrays'}>"

    def __getitem__(self, name: str) -> NDArray[Any]:
        entry = self._arrays[name]
        if not entry["tiles"]:
            raise ValueError(f"the tiles of array {name!r} cannot be found at step {self.step}")
        whole = np.empty(entry["shape"], entry["type"])
        for tile in entry["tiles"]:
            shape = [end - first for first, end in tile["frame"]]
            data = np.zeros(math.prod(shape) * whole.itemsize, np.uint8)
            done = 0
            for offset, length in tile["stretches"]:
                self._fill(data[done:][:length], offset)
                done += length
            frame: NDArray[Any] = data.view(whole.dtype).reshape(shape)
            if tile["frame"] == tile["cells"] and frame.shape == whole.shape:
                return frame
            bounds = [(first - at, end - at) for (first, end), (at, _) in zip(tile["cells"], tile["frame"])]
            whole[tuple(slice(*axis) for axis in tile["cells"])] = frame[tuple(slice(*b) for b in bounds)]
        return whole

    def read(self, offset: int, length: int) -> NDArray[np.uint8]:
        """Any bytes of the block, for a program that names no arrays."""
        if offset < 0 or length < 0 or offset + length > self.size:
            raise ValueError(f"bytes {offset} to {offset + length} are not in a block of {self.size}")
        data = np.zeros(length, np.uint8)
        self._fill(data, offset)
        return data

    def _fill(self, data: NDArray[np.uint8], offset: int) -> None:
        end = offset + len(data)
        for part in range(len(self._seals)):
            name, index = f"part-{part:04}", self._index(part)
            starts = index["first_page"].astype(np.int64) * _PAGE
            for piece in index[(starts < end) & (starts + _PIECE_PAGES * _PAGE > offset)]:
                present = np.flatnonzero(np.unpackbits(piece["present"], bitorder="little"))
                start, pages = int(piece["first_page"]) * _PAGE, int(present[-1]) + 1
                low, high = max(start, offset), min(start + pages * _PAGE, end)
                if low >= high:
                    continue
                stored = self._read(name, int(piece["in_file"]), len(present) * _PAGE)
                self._require(zlib.crc32(stored) == piece["checksum"], name)
                spread = np.zeros((pages, _PAGE), np.uint8)
                spread[present] = np.frombuffer(stored, np.uint8).reshape(-1, _PAGE)
                data[slice(low - offset, high - offset)] = spread.ravel()[slice(low - start, high - start)]

    def _index(self, part: int) -> NDArray[Any]:
        if part not in self._indexes:
            name, seal = f"part-{part:04}", self._seals[part]
            end = seal["bytes"] - 8
            count = self._read(name, end, 9)
            length = int.from_bytes(count, "little") * _PIECE.itemsize
            self._require(len(count) == 8 and length <= end, name)
            index = self._read(name, end - length, length)
            self._require(zlib.crc32(index) == seal["checksum"], name)
            self._indexes[part] = np.frombuffer(index, _PIECE)
        return self._indexes[part]

    def _read(self, name: str, at: int = 0, length: int = -1) -> bytes:
        try:
            with open(self.folder / name, "rb") as file:
                file.seek(at)
                return file.read(length)
        except FileNotFoundError:
            raise Damaged(f"{self.folder / name} is missing, or its job has removed the copy") from None

    def _require(self, whole: bool, name: str) -> None:
        if not whole:
            raise Damaged(f"{self.folder / name} is damaged or cut short")


def _copies(archive: _Folder) -> list[tuple[int, int, str]]:
    names = (re.fullmatch(r"copy-(\d+)-step-(\d+)", name) for name in os.listdir(archive))
    return sorted((int(name[1]), int(name[2]), name[0]) for name in names if name)


def steps(archive: _Folder) -> list[int]:
    """The steps of its copies, oldest first."""
    return [step for _, step, _ in _copies(archive)]


def open_copy(archive: _Folder, step: Optional[int] = None) -> Copy:
    """The newest copy, or the newest of that step."""
    names = [name for _, its_step, name in _copies(archive) if step in (None, its_step)]
    if not names:
        raise LookupError(f"{archive} holds no copy" + ("" if step is None else f" of step {step}"))
    return Copy(Path(archive, names[-1]))
