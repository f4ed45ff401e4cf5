"""Keeps multiprocessing from handing a copy of a view to a worker, whose stores would vanish."""

from __future__ import annotations

import pickle
from multiprocessing.reduction import ForkingPickler
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._attachment import _Region


def _reduce(array: NDArray[Any]) -> Any:
    owner: object = array
    while isinstance(owner, np.ndarray):
        owner = owner.base
    if isinstance(owner, _Region) and array.flags.writeable:
        raise TypeError(
            "another process would get a copy of this view of fdsm's block; "
            "pass its indices, or view.copy() if a copy is meant"
        )
    return array.__reduce_ex__(pickle.DEFAULT_PROTOCOL)


def refuse_views() -> None:
    ForkingPickler.register(np.ndarray, _reduce)
