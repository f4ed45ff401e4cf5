"""multiprocessing sends a copy of a view. That is made read-only, since stores to it would vanish."""

from __future__ import annotations

import operator
from multiprocessing.reduction import ForkingPickler
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._attachment import lies_in_block
from ._errors import Invalid


class CopyOfView(np.ndarray):  # type: ignore[type-arg]
    """Says why it cannot be changed. What is computed from it is a plain array."""

    def __getitem__(self, index: Any) -> Any:
        part = np.asarray(self)[index]
        return part.view(CopyOfView) if isinstance(part, np.ndarray) and not part.flags.writeable else part

    def __setitem__(self, index: Any, value: Any) -> None:
        _refuse_store(self)
        np.asarray(self)[index] = value

    def __array_ufunc__(self, ufunc: Any, method: Any, *inputs: Any, **kwargs: Any) -> Any:
        targets = inputs[:1] if method == "at" else kwargs.get("out", ())
        for target in targets:
            _refuse_store(target)
        kwargs = {name: _plain(value) for name, value in kwargs.items()}
        return getattr(ufunc, method)(*_plain(inputs), **kwargs)


def _as_plain(name: str) -> Any:
    operate = divmod if name == "divmod" else getattr(operator, f"__{name}__")
    return lambda left, right: operate(_plain(left), right)


# Python lets a matrix or a masked array on the right go first only if its class derives from the left one's.
for _name in "add sub mul matmul truediv floordiv mod divmod pow and or xor lt le eq ne ge gt".split():
    setattr(CopyOfView, f"__{_name}__", _as_plain(_name))


def _plain(value: Any) -> Any:
    if isinstance(value, tuple):
        return tuple(map(_plain, value))
    return np.asarray(value) if isinstance(value, CopyOfView) else value


def _refuse_store(target: object) -> None:
    if isinstance(target, CopyOfView) and not target.flags.writeable:
        raise Invalid(
            "this is a copy of another process's view of the block, so a store to it would be lost; "
            "send indices, or view.copy() if a copy is meant"
        )


def _read_only(copy: NDArray[Any]) -> NDArray[Any]:
    copy.flags.writeable = False
    return copy.view(CopyOfView) if type(copy) is np.ndarray else copy


def _read_only_item(copy: NDArray[Any]) -> Any:
    return np.ndarray.__getitem__(_read_only(copy), 0)


def _stands_for_block(value: Any) -> bool:
    return isinstance(value, np.ndarray) and (
        lies_in_block(value) if value.flags.writeable else isinstance(value, CopyOfView)
    )


def guard_copies() -> None:
    earlier = getattr(ForkingPickler, "reducer_override", lambda *_: NotImplemented)

    def reduce(pickler: ForkingPickler, value: Any) -> Any:
        if _stands_for_block(value):
            return _read_only, (value.copy(order="K"),)
        if isinstance(value, np.void) and _stands_for_block(value.base):
            return _read_only_item, (np.array([value]),)
        return earlier(pickler, value)

    # Unlike ForkingPickler.register, this sees subclasses.
    setattr(ForkingPickler, "reducer_override", reduce)
