"""The handle behind a Block, and views of its mapping."""

from __future__ import annotations

import ctypes
import os
from collections.abc import Callable
from ctypes import c_void_p
from dataclasses import dataclass
from typing import Any, NoReturn

import numpy as np
from numpy.typing import NDArray

from ._errors import check
from ._interrupts import call_interruptibly
from ._library import c


class Attachment:
    """An fdsm_t. The Block and every view refer to it, and it detaches when the last of them has gone."""

    def __init__(self, handle: int) -> None:
        self.handle = handle
        self._pid = os.getpid()
        self._base: int | None = None

    def __del__(self, getpid: Callable[[], int] = os.getpid, library: ctypes.CDLL = c) -> None:
        # The defaults outlive this module at exit. A forked child does not own its parent's attachment.
        if getpid() == self._pid:
            library.fdsm_detach(self.handle)

    # A second object with this handle would detach it under the first.
    def __deepcopy__(self, _: object) -> Attachment:
        return self

    def __reduce__(self) -> NoReturn:
        raise TypeError("an attachment to fdsm belongs to one process; call fdsm.attach() in the other")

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
    attachment: Attachment
