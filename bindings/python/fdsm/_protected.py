"""The arrays that a handle protects. It keeps them alive, since the library has their addresses."""

from __future__ import annotations

import sys
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._callbacks import Callbacks
from ._errors import Invalid
from ._modules import Modules


def as_array(data: NDArray[Any] | bytearray | memoryview) -> NDArray[Any]:
    """A view of it that nobody else has."""
    try:
        array = np.asarray(data if isinstance(data, np.ndarray) else memoryview(data)).view()
    except TypeError:
        raise Invalid(f"protect takes a NumPy array or a buffer, not {type(data).__name__}") from None
    if isinstance(data, np.ma.MaskedArray):
        raise Invalid("protect a masked array's data and mask under a name each")
    if not (array.flags.writeable and array.flags.forc) or array.dtype.hasobject:
        raise Invalid("protect works in place, on a writable and contiguous array that holds no objects")
    return array


def form_of(array: NDArray[Any]) -> str:
    """All that gives its bytes their meaning."""
    kind = array.dtype.descr if array.dtype.names else array.dtype.str
    return f"{kind} of shape {array.shape} in {'C' if array.flags.c_contiguous else 'Fortran'} order"


def _count_references(argument: object) -> int:
    return sys.getrefcount(argument)


def _references_to_owner(view: NDArray[Any]) -> int:
    return sys.getrefcount(view.base)


# These depend on the version of Python.
REFERENCES_TO_TEMPORARY = _count_references(np.empty(1))
_REFERENCES_BY_ONE_VIEW = _references_to_owner(np.empty(1).view())


class Protected:
    def __init__(self) -> None:
        self._arrays: dict[str, NDArray[Any]] = {}
        self._watched: set[str] = set()
        self._checks = 0
        self.modules = Modules()

    def add(self, name: str, array: NDArray[Any], is_temporary: bool, callbacks: Callbacks) -> None:
        self.remove(name)
        self._arrays[name] = array
        # Memory that NumPy does not own may be in use without any array.
        if not is_temporary and isinstance(array.base, np.ndarray) and array.base.flags.owndata:
            self._watched.add(name)
        if self._checks == 0:
            self.check_after(callbacks)

    def remove(self, name: str) -> None:
        self._watched.discard(name)
        self._arrays.pop(name, None)

    def check_after(self, callbacks: Callbacks) -> None:
        """Has checkpoints call check() after the functions so far, which may protect new arrays."""
        self._checks = number = self._checks + 1
        callbacks.add(lambda: self.check() if number == self._checks else None)

    def check(self) -> None:
        for name, array in list(self._arrays.items()):
            if name in self._watched and _references_to_owner(array) <= _REFERENCES_BY_ONE_VIEW:
                raise Invalid(
                    f"the program no longer has the array that is protected as '{name}', as after u = u + 1; "
                    "assign in place, as in u[...] = u + 1, or protect the new array, or end its protection"
                )
