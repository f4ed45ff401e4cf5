"""One block of memory, shared by programs on many hosts, as NumPy arrays.

with fdsm.attach() as block:
    ice = block.array("ice", (1080, 1440), "float64")
    ice[block.rank] = 1.0
    block.barrier()
"""

from . import archive
from ._block import ArrayInfo, Block, attach
from ._errors import Error, Fenced, HolderDied, Invalid, NotFound, Unavailable, Unknown
from ._lock import Lock
from ._pickling import guard_copies as _guard_copies
from ._tiles import Tile

_guard_copies()

PAGE_SIZE = 4096

__all__ = [
    "PAGE_SIZE",
    "ArrayInfo",
    "Block",
    "Error",
    "Fenced",
    "HolderDied",
    "Invalid",
    "Lock",
    "NotFound",
    "Tile",
    "Unavailable",
    "Unknown",
    "archive",
    "attach",
]
