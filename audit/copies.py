"""Reads an archive, by docs/archive-format.md alone."""

import json
import struct
import zlib
from pathlib import Path

PAGE = 4096
PIECE = struct.Struct("<QII32s")


def copies_in(archive: Path) -> list[Path]:
    """The oldest comes first."""
    return sorted(archive.glob("copy-*"), key=lambda copy: int(copy.name.split("-")[1]))


def step_of(copy: Path) -> int:
    return int(copy.name.split("-")[3])


def checked(data: bytes, checksum: int, what: Path) -> bytes:
    if zlib.crc32(data) != checksum:
        raise ValueError(f"{what} is damaged")
    return data


def block_in(copy: Path) -> bytearray:
    line, checksum = (copy / "manifest").read_bytes().splitlines()
    manifest = json.loads(checked(line, int(checksum, 16), copy))
    block = bytearray(manifest["block_bytes"])
    for number, part in enumerate(manifest["parts"]):
        path = copy / f"part-{number:04}"
        data = path.read_bytes()
        index = data[-8 - PIECE.size * int.from_bytes(data[-8:], "little"):-8]
        for offset, first, crc, bits in PIECE.iter_unpack(checked(index, part["checksum"], path)):
            pages = [first + bit for bit in range(256) if bits[bit // 8] >> bit % 8 & 1]
            piece = checked(data[offset:offset + len(pages) * PAGE], crc, path)
            for place, page in enumerate(pages):
                block[page * PAGE:(page + 1) * PAGE] = piece[place * PAGE:(place + 1) * PAGE]
    return block
