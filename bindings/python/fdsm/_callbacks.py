"""The functions that run before a checkpoint. No exception can pass through C, so it goes round."""

import contextlib
import threading
from collections.abc import Callable, Iterator

from ._errors import Invalid, check
from ._library import Callback, c

_thread = threading.local()


class Callbacks:
    """Those of one handle, which this must outlive."""

    def __init__(self, handle: int) -> None:
        self._handle = handle
        self._functions: dict[object, Callable[[], object]] = {}
        self._for_c: list[object] = []

    def add(self, function: Callable[[], object]) -> None:
        check(c.fdsm_before_checkpoint(self._handle, self.for_c(function), None))

    def for_c(self, function: Callable[[], object]) -> object:
        key, functions = object(), self._functions

        def call(_: object) -> int:
            try:
                if key in functions:
                    functions[key]()
            except BaseException as error:
                _thread.raised = error
                return 1
            return 0

        functions[key] = function
        self._for_c.append(for_c := Callback(call))
        return for_c

    def clear(self) -> None:
        """They may refer to views, which would keep the handle."""
        self._functions.clear()


@contextlib.contextmanager
def raising_theirs() -> Iterator[None]:
    """For a call that runs them."""
    vars(_thread).clear()
    try:
        yield
    except Invalid:
        if "raised" in vars(_thread):
            raise vars(_thread).pop("raised") from None
        raise
