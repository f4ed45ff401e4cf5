"""The block's locks. A signal handler can raise between any two lines here, and must not leave one held."""

from __future__ import annotations

import os
import threading
import weakref
from collections.abc import Callable
from functools import partial
from itertools import starmap
from typing import TYPE_CHECKING, Any, TypeVar, cast

from ._arguments import unsigned
from ._errors import Error, HolderDied, Unavailable
from ._library import c

if TYPE_CHECKING:
    from ._block import Block

_Method = TypeVar("_Method", bound=Callable[..., None])


def _noting_with(exit_method: _Method) -> _Method:
    """A `with` looks __exit__ up before it calls __enter__, and drops what it got however it is left."""

    class Noting:
        def __get__(self, lock: Lock | None, owner: type) -> Any:
            if lock is None:
                return exit_method
            # A bound method would be dropped before its call.
            leave = partial(exit_method.__get__(lock, owner))
            if threading.current_thread() is threading.main_thread():
                lock._coming_with = weakref.ref(leave)
            return leave

    return cast(_Method, Noting())


def _is_no_failure(error: BaseException | None) -> bool:
    """Leaving a loop over a generator, or the section's own sys.exit(0), is like a `return`."""
    if isinstance(error, SystemExit) and error.code in (None, 0):
        # A deeper frame may be a signal handler's, which cuts in at any line.
        return error.__traceback__ is not None and error.__traceback__.tb_next is None
    return isinstance(error, GeneratorExit)


class Lock:
    """A fair lock, held by a process.

    If the last holder died inside, acquire() calls `repair` with the lock held, or else raises HolderDied.
    An exception there leaves the lock held, so that nobody takes the half-changed data for whole.
    A failure that leaves a `with` tells the next holder, as a death does.
    """

    def __init__(self, block: Block, number: int, repair: Callable[[], object] | None = None) -> None:
        self._block = block
        self._coming_with: weakref.ref[Any] | None = None
        self._number = unsigned("a lock's number", number, 32)
        self._repair = repair
        self._holder: list[int] = []
        self._last_resort: weakref.ref[Any] | None = None

    def _call(self, function: Callable[..., int], codes: list[int]) -> None:
        """Leaves the function's code in `codes`, even if a handler raises as it returns."""

        def noting(*arguments: object) -> int:
            codes.extend(starmap(function, [arguments]))
            return codes[-1]

        self._block._open.call(noting, self._number)

    def acquire(self) -> None:
        codes: list[int] = []
        try:
            self._call(c.fdsm_lock, codes)
        except HolderDied:
            if self._repair is None:
                raise
            self._repair()
        except BaseException:
            if codes == [0]:
                self.release()
            raise

    def release(self) -> None:
        """Saves this process's stores first."""
        self._leave(c.fdsm_unlock)

    def _leave(self, unlock: Callable[..., int]) -> None:
        codes: list[int] = []
        try:
            # A frame that someone keeps can keep the last resort alive, into a later section.
            del self._holder[:]
            self._last_resort = None
            self._call(unlock, codes)
        except Error:
            raise
        except BaseException:
            # It may have come before the call, or ended it before it left this process.
            if codes in ([], [Unavailable.code]):
                self._call(unlock, codes)
            raise

    def _watch_with(self, holder: list[int]) -> weakref.ref[Any] | None:
        """Releases the lock as the coming `with` ends, if `holder` then names this process."""
        if self._coming_with is None or threading.current_thread() is not threading.main_thread():
            return None
        leave, self._coming_with = self._coming_with(), None
        twin = Lock(self._block, self._number)
        abandon = partial(twin._leave, c.fdsm_abandon)
        return leave and weakref.ref(leave, lambda _: abandon() if holder == [os.getpid()] else None)

    def __enter__(self) -> Lock:
        # Python can raise KeyboardInterrupt on entering __exit__, before its first line. A __del__ would run
        # every time, and now and then swallow a Ctrl-C.
        holder: list[int] = []
        process, last_resort = os.getpid(), self._watch_with(holder)
        self.acquire()
        self._holder, self._last_resort = holder, last_resort
        holder += [process]
        return self

    @_noting_with
    def __exit__(self, kind: object, error: BaseException | None = None, *_: object) -> None:
        self._leave(c.fdsm_unlock if kind is None or _is_no_failure(error) else c.fdsm_abandon)
