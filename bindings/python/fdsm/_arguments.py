"""Python's values, as the C API takes them."""

import itertools
import operator
import os
from typing import Any

import numpy as np
from numpy.typing import DTypeLike

from ._errors import Invalid
from ._library import c

DTYPES: dict[int, np.dtype[Any]] = {
    code: np.dtype(c.fdsm_type_name(code).decode())
    for code in itertools.takewhile(c.fdsm_type_name, itertools.count(1))
}
_TYPE_CODES = {dtype: code for code, dtype in DTYPES.items()}


def unsigned(what: str, value: int, bits: int = 64) -> int:
    """ctypes would silently wrap a number that does not fit."""
    number = operator.index(value)
    if number < 0 or number >> bits:
        raise Invalid(f"{what} must be 0 to 2**{bits} - 1, not {number}")
    return number


def text(value: str | os.PathLike[str]) -> bytes:
    encoded = os.fsencode(value)
    if b"\0" in encoded:
        raise Invalid(f"{value!r} holds a null character")
    return encoded


def type_code(dtype: DTypeLike) -> int:
    code = _TYPE_CODES.get(np.dtype(dtype))
    if code is None:
        raise Invalid(f"arrays hold {', '.join(map(str, _TYPE_CODES))}; not {np.dtype(dtype)}")
    return code
