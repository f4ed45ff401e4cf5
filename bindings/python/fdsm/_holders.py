"""Finds the variables, attributes and items that hold arrays, to tell when two buffers have been swapped."""

from __future__ import annotations

import contextlib
import inspect
import sys
import traceback
from collections.abc import Sequence
from types import FrameType, FunctionType, MemberDescriptorType, ModuleType
from typing import Any, cast

import numpy as np
from numpy.typing import NDArray

from ._modules import file_of, is_installed

# The id of a function's code or of a container, and a key. It keeps nothing alive.
Holder = tuple[int, object]
Place = tuple[int, int]  # An address, and a count of bytes.
_Items = Sequence[tuple[object, object]]

_PLAIN = {bool, int, float, complex, str, bytes, type, FunctionType, np.ufunc}
_DEEPEST = 3
_MOST_ITEMS = 1000  # Of one container.
_MOST_AT_A_DEPTH = 2000


def _locals_of(frame: FrameType) -> _Items:
    snapshot = frame.f_locals
    items = list(snapshot.items())
    # Before Python 3.13 the frame keeps that copy, and with it whatever the function goes on to delete.
    if frame.f_code.co_flags & inspect.CO_OPTIMIZED and type(snapshot) is dict and frame.f_trace is None:
        if sys.getrefcount(snapshot) == 3:  # The program has not asked for locals().
            for name in frame.f_code.co_varnames + frame.f_code.co_cellvars + frame.f_code.co_freevars:
                snapshot.pop(name, None)
    return items


def _slots_of(container: object) -> _Items:
    items = []
    for key, slot in (item for base in type(container).__mro__ for item in base.__dict__.items()):
        if type(slot) is MemberDescriptorType:
            with contextlib.suppress(AttributeError):
                items.append((key, slot.__get__(container, type(container))))
    return items


def _items_of(container: Any) -> _Items:
    """Runs none of the program's code."""
    kind = type(container)
    if issubclass(kind, dict):
        return list(dict.items(container)) if dict.__len__(container) <= _MOST_ITEMS else ()
    for row in list, tuple:
        if issubclass(kind, row):
            return list(zip(range(_MOST_ITEMS), cast(Any, row).__iter__(container)))
    if "__slots__" in kind.__dict__:
        return _slots_of(container)
    if not kind.__dictoffset__ or issubclass(kind, (type, FunctionType)):
        return ()
    if issubclass(kind, ModuleType) and (not file_of(container) or is_installed(file_of(container))):
        return ()
    try:
        return _items_of(object.__getattribute__(container, "__dict__"))
    except AttributeError:
        return ()


def place_of(array: NDArray[Any]) -> Place:
    plain = np.asarray(array)
    return plain.__array_interface__["data"][0], plain.nbytes


def find_holders() -> dict[Holder, Place]:
    """Those within a few references of the functions that this thread is in."""
    level: dict[int, _Items] = {}
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_globals.get("__package__") != __package__:
            if id(frame.f_globals) not in level:
                level[id(frame.f_globals)] = list(frame.f_globals.items())
            if frame.f_code.co_name != "<module>":
                level.setdefault(id(frame.f_code), _locals_of(frame))
    found: dict[Holder, Place] = {}
    seen = set(level)
    for depth in range(_DEEPEST + 1):
        level, above, room = {}, level, _MOST_AT_A_DEPTH if depth < _DEEPEST else 0
        for container, items in above.items():
            for key, value in items:
                if issubclass(type(value), np.ndarray):
                    found[container, key if type(key) in (str, int) else id(key)] = place_of(cast(Any, value))
                elif room > 0 and type(value) not in _PLAIN and id(value) not in seen:
                    seen.add(id(value))
                    if inner := _items_of(value):
                        level[id(value)] = inner
                        room -= len(inner)
    return found


def first_swapped(places: dict[str, Place], before: dict[Holder, Place]) -> str | None:
    """Right programs show each sign of a swap too, so it takes two."""
    now = find_holders()
    moves = [(holder, old, now[holder]) for holder, old in before.items() if now.get(holder, old) != old]
    queues = {row for row, index in before if type(index) is int and (index > 1 or (row, index) not in now)}
    moves = [(holder, old, new) for holder, old, new in moves if new[1] == old[1] and holder[0] not in queues]
    for name, (start, count) in places.items():
        for (container, key), old, new in moves:
            if not (old[0] <= start and start + count <= sum(old) and old[1] < 2 * count):
                continue
            reached = {new}
            while further := {to for _, place, to in moves if place in reached} - reached:
                reached |= further
            has_left_all = all(now.get(holder) != old for holder, place in before.items() if place == old)
            is_beside = any(place == old and holder[0] == container for holder, place in now.items())
            if is_beside and (old in reached) + has_left_all + (key == name) >= 2:
                return name
    return None
