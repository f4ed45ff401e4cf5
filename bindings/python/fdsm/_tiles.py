"""Tiled arrays, and boxes of any array."""

import operator
from collections.abc import Callable, Sequence
from ctypes import c_int64
from typing import TYPE_CHECKING, Any, Union
from weakref import WeakSet

import numpy as np
from numpy.typing import DTypeLike, NDArray

from ._arguments import DTYPES, text, type_code, unsigned
from ._attachment import Attachment
from ._errors import Invalid
from ._library import TileEntry, Tiling, c

Numbers = Union[int, Sequence[int]]
Where = Union[int, slice, tuple[Union[int, slice], ...]]

_SPLIT = -1
_FORTRAN_ORDER = 1
_NO_CORNERS = 2


def tiling_of(
    shape: Numbers,
    dtype: DTypeLike,
    halo: Numbers,
    parts: Numbers,
    periodic: Numbers,
    corners: bool,
    order: str,
) -> Tiling:
    extents = list(shape) if isinstance(shape, Sequence) else [shape]
    axes = len(extents)
    tiling = Tiling(type_code(dtype), axes)
    if not 1 <= axes <= len(tiling.shape):
        raise Invalid(f"a tiled array has 1 to {len(tiling.shape)} dimensions")
    if order not in ("C", "F"):
        raise Invalid(f"order must be 'C' or 'F', not {order!r}")

    def for_each_axis(what: str, given: Numbers) -> Sequence[int]:
        if isinstance(given, Sequence) and len(given) != axes:
            raise Invalid(f"{what} must be one value, or one for each of the {axes} axes")
        return given if isinstance(given, Sequence) else [given] * axes

    tiling.shape[:axes] = [unsigned("an extent", extent) for extent in extents]
    tiling.halo[:axes] = [unsigned("a halo", width, 31) for width in for_each_axis("halo", halo)]
    counts = for_each_axis("parts", parts)
    tiling.parts[:axes] = [count if count == _SPLIT else unsigned("parts", count, 31) for count in counts]
    tiling.periodic[:axes] = [bool(wraps) for wraps in for_each_axis("periodic", periodic)]
    tiling.flags = (_FORTRAN_ORDER if order == "F" else 0) | (0 if corners else _NO_CORNERS)
    return tiling


class Tile:
    """A rank's part of a tiled array.

    `data` is its memory with the halos, and `inner` the view of its own cells. Those are `whole[where]` of
    the whole array. `parts` counts the tiles along each axis.
    """

    def __init__(self, attachment: Attachment, name: str, tiling: Tiling) -> None:
        self._attachment = attachment
        self._name = name
        self._tiling = tiling
        self._entry = entry = TileEntry()
        ask_for_cells(attachment, name, c.fdsm_tile_open, tiling, entry)
        axes = tiling.dimensions
        self.where: tuple[slice, ...] = _slices(entry.first[:axes], entry.count)
        self.parts: tuple[int, ...] = tuple(entry.parts[:axes])
        self._make_views()
        _usable.add(self)

    def _make_views(self) -> None:
        entry, axes = self._entry, self._tiling.dimensions
        order = -1 if self._tiling.flags & _FORTRAN_ORDER else 1
        extents = tuple(entry.extent[:axes][::order])
        offset = entry.data - self._attachment.base
        memory = self._attachment.view(self._name, offset, extents, DTYPES[self._tiling.type])
        self.data: NDArray[Any] = memory.transpose(range(axes)[::order])
        self.inner: NDArray[Any] = self.data[_slices(self._tiling.halo[:axes], entry.count)]

    if not TYPE_CHECKING:

        def __getattr__(self, attribute: str) -> Any:
            if attribute in ("data", "inner"):
                raise Invalid(f"array '{self._name}' has been released or cut anew; use its latest tile")
            raise AttributeError(f"'Tile' object has no attribute {attribute!r}")

    def refresh(self) -> None:
        """Copies the neighbours' cells into the halos. Every rank must call it."""
        self._attachment.call(c.fdsm_tile_refresh, self._entry)


_usable: WeakSet[Tile] = WeakSet()


def release(attachment: Attachment, name: str) -> bool:
    """Ends the array's Tiles too. False, and nothing is done, if the program has kept a view."""
    tiles = [tile for tile in _usable if tile._name == name]
    for tile in tiles:
        del tile.data, tile.inner
    released = False
    try:
        released = attachment.release(name)
    finally:
        for tile in tiles:
            if released:
                _usable.discard(tile)
            else:
                tile._make_views()
    return released


def ask_for_cells(
    attachment: Attachment, name: str, function: Callable[..., int], *arguments: object
) -> None:
    """Makes a call that gives the array's address, and releases the array if the call needs that.

    Not sooner, since a release also ends the checks of the offsets that the program has kept.
    """
    for last_try in False, True:
        try:
            return attachment.call(function, text(name), *arguments)
        except Invalid as error:
            cause, advises_release, _ = str(error).partition("call fdsm_array_release")
            if not advises_release:
                raise
            if last_try:
                raise Invalid(f"{cause}delete its views first") from None
        # All ranks have been refused, so all call again.
        release(attachment, name)


def _slices(firsts: Sequence[int], counts: Sequence[int]) -> tuple[slice, ...]:
    return tuple(slice(first, first + count) for first, count in zip(firsts, counts))


class Box:
    """The cells that `array[where]` means. `shape` leaves out the axes that one index picks."""

    def __init__(self, name: str, dtype: np.dtype[Any], whole: tuple[int, ...], where: Where) -> None:
        picks = where if isinstance(where, tuple) else (where,)
        if len(picks) > len(whole):
            raise Invalid(f"array '{name}' has only {len(whole)} dimensions")
        self._name = name
        self._ranges: list[range] = []
        self.dtype = dtype
        self.shape: tuple[int, ...] = ()
        for extent, pick in zip(whole, picks + (slice(None),) * len(whole)):
            if isinstance(pick, slice):
                self._ranges.append(range(extent)[pick])
                self.shape += (len(self._ranges[-1]),)
            elif -extent <= (index := operator.index(pick)) < extent:
                self._ranges.append(range(index % extent, index % extent + 1))
            else:
                raise Invalid(f"array '{name}' has the shape {whole}, and no index {index} there")
        if any(indices.step != 1 for indices in self._ranges):
            raise Invalid("a box takes slices with no step")

    def copy(self, attachment: Attachment, function: Callable[..., int], cells: NDArray[Any]) -> None:
        numbers = c_int64 * len(self._ranges)
        first = numbers(*(indices.start for indices in self._ranges))
        count = numbers(*map(len, self._ranges))
        code = type_code(self.dtype)
        attachment.call(function, text(self._name), code, len(first), first, count, cells.ctypes.data)
