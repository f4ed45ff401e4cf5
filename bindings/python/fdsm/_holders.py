"""Finds the variables, attributes and items that hold arrays, to tell when two buffers have been swapped."""

from __future__ import annotations

import inspect
import sys
import traceback
from collections.abc import Iterable
from types import FrameType, FunctionType, ModuleType
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._modules import file_of, is_installed

# The id of a function's code or of a container, and a key. It keeps nothing alive.
Holder = tuple[int, object]
_Items = Iterable[tuple[object, object]]

_DEEPEST = 3
_MOST_ITEMS = 1000  # Of one container.
_MOST_CONTAINERS = 200  # At one depth.


def _locals_of(frame: FrameType) -> _Items:
    snapshot = frame.f_locals
    items = list(snapshot.items())
    # Before Python 3.13 the frame keeps that copy, and with it whatever the function goes on to delete.
    if frame.f_code.co_flags & inspect.CO_OPTIMIZED and type(snapshot) is dict and frame.f_trace is None:
        if sys.getrefcount(snapshot) == 3:  # The program has not asked for locals().
            snapshot.clear()
    return items


def _items_of(container: Any) -> _Items:
    """Runs none of the program's code."""
    kind = type(container)
    if issubclass(kind, dict):
        return list(dict.items(container)) if dict.__len__(container) <= _MOST_ITEMS else ()
    if kind is list or kind is tuple:
        return list(enumerate(container)) if len(container) <= _MOST_ITEMS else ()
    if not kind.__dictoffset__ or issubclass(kind, (type, FunctionType)):
        return ()
    if issubclass(kind, ModuleType) and (not file_of(container) or is_installed(file_of(container))):
        return ()
    try:
        return _items_of(object.__getattribute__(container, "__dict__"))
    except AttributeError:
        return ()


def find_holders() -> dict[Holder, NDArray[Any]]:
    """Those within a few references of the functions that this thread is in."""
    level: dict[int, _Items] = {}
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_globals.get("__package__") != __package__:
            if id(frame.f_globals) not in level:
                level[id(frame.f_globals)] = list(frame.f_globals.items())
            if frame.f_code.co_name != "<module>":
                level.setdefault(id(frame.f_code), _locals_of(frame))
    found: dict[Holder, Any] = {}
    seen = set(level)
    for depth in range(_DEEPEST + 1):
        level, above = {}, level
        for container, items in above.items():
            for key, value in items:
                if issubclass(type(value), np.ndarray):
                    found[container, key if type(key) in (str, int) else id(key)] = value
                elif depth < _DEEPEST and len(level) < _MOST_CONTAINERS and id(value) not in seen:
                    seen.add(id(value))
                    if inner := _items_of(value):
                        level[id(value)] = inner
    return found
