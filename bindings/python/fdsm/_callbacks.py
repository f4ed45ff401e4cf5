"""The functions that run before a checkpoint. No exception can pass through C, so it goes round."""

import contextlib
import functools
import threading
from collections.abc import Callable, Iterator

from ._errors import Invalid, check
from ._library import Callback, c

_thread = threading.local()
_CALLS_AT_ONCE = 8


def _without_entry(call: Callable[[], int]) -> Callable[[object], object]:
    """A handler may raise as a function is entered, before any `try`. A generator resumes inside one."""
    ready: list[Iterator[int]] = []

    def once() -> Iterator[int]:
        try:
            yield 0
        except GeneratorExit:
            raise
        except BaseException as error:
            _thread.from_handler = error
        prepare()
        yield call()

    def prepare() -> None:
        next(generator := once())
        ready.append(generator)

    for _ in range(_CALLS_AT_ONCE):
        prepare()
    return functools.partial(next, map(next, iter(ready.pop, None)))


class Callbacks:
    """Those of one handle, which this must outlive."""

    def __init__(self, handle: int) -> None:
        self._handle = handle
        self._functions: dict[object, Callable[[], object]] = {}
        self._for_c: list[object] = []

    def add(self, function: Callable[[], object], *, is_own: bool) -> None:
        check(c.fdsm_before_checkpoint(self._handle, self.for_c(function, is_own=is_own), None))

    def for_c(self, function: Callable[[], object], *, is_own: bool) -> object:
        """This package's own may be repeated, which lets a helper thread's section into a checkpoint."""
        key, functions = object(), self._functions

        def call() -> int:
            try:
                if key in functions:
                    functions[key]()
            except BaseException as error:
                _thread.raised = error
                return 1
            return 0

        functions[key] = function
        self._for_c.append(for_c := Callback(_without_entry(call)))
        if is_own:
            check(c.fdsm_note_repeatable(self._handle, for_c, None))
        return for_c

    def clear(self) -> None:
        """They may refer to views, which would keep the handle."""
        self._functions.clear()


class LastFlush:
    """Comes after the program's functions, which may write."""

    def __init__(self, flush: Callable[[], None]) -> None:
        self._flush = flush
        self._turn: object = None

    def give_way(self) -> None:
        self._turn = None

    def join(self, callbacks: Callbacks) -> None:
        if self._turn is None:
            turn = object()
            callbacks.add(lambda: self._flush() if self._turn in (turn, None) else None, is_own=True)
            self._turn = turn


@contextlib.contextmanager
def raising_theirs() -> Iterator[None]:
    """For a call that runs them."""
    vars(_thread).pop("raised", None)
    try:
        yield
    except Invalid:
        if "raised" in vars(_thread):
            raise vars(_thread).pop("raised") from None
        raise
    finally:
        if "from_handler" in vars(_thread):
            raise vars(_thread).pop("from_handler")
