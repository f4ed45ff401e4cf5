"""Lets Ctrl-C end a call that waits in C.

Python runs signal handlers only between the main thread's bytecodes, but it writes each signal's number to a
wake-up descriptor at once. While the main thread is in a call, a watcher thread reads that descriptor.
"""

import os
import select
import signal
import threading
import time
from collections.abc import Callable
from typing import Optional

from ._library import c

_REPEAT_SECONDS = 0.02

WATCHER = "fdsm-ctrl-c"


class _Watcher:
    def __init__(self) -> None:
        self._signals, self._wakeup = os.pipe()
        os.set_blocking(self._wakeup, False)
        os.set_blocking(self._signals, False)
        self._left_over = select.epoll()  # A read that finds nothing raises, which is slow.
        self._left_over.register(self._signals, select.EPOLLIN)
        # Keeps the handle alive, and the call the same, during an interrupt. A handler may take it again.
        self._mutex = threading.RLock()
        self._waiting: Optional[list[int]] = None  # The main thread's handle, in a new list for each call.
        self._outer_wakeup = -1  # An event loop's descriptor, which must still hear of every signal.
        threading.Thread(target=self._watch, name=WATCHER, daemon=True).start()

    def call(self, function: Callable[..., int], handle: int, arguments: tuple[object, ...]) -> int:
        with self._mutex:
            if self._left_over.poll(0, 1):
                self._take_signals()  # Python has dealt with those that came during an earlier call.
        around = self._waiting
        outer = signal.set_wakeup_fd(self._wakeup)
        try:
            if outer != self._wakeup:
                self._outer_wakeup = outer
            self._waiting = [handle]
            return function(handle, *arguments)
        finally:
            self._waiting = around
            signal.set_wakeup_fd(outer)
            with self._mutex:
                pass  # An interrupt may be under way.

    def _take_signals(self) -> bytes:
        try:
            numbers = os.read(self._signals, 1 << 16)
        except BlockingIOError:
            return b""
        if self._outer_wakeup != -1:
            try:
                os.write(self._outer_wakeup, numbers)
            except OSError:
                pass  # Full or closed: Python's own handler drops the bytes then, too.
        return numbers

    def _watch(self) -> None:
        readable = select.poll()
        readable.register(self._signals, select.POLLIN)
        while True:
            readable.poll()
            with self._mutex:
                numbers, call = self._take_signals(), self._waiting
            # Under any other handler the program has not asked for the call to fail.
            if signal.SIGINT in numbers and signal.getsignal(signal.SIGINT) is signal.default_int_handler:
                self._interrupt(call)

    def _interrupt(self, call: Optional[list[int]]) -> None:
        """Repeats, because the signal may have come just before the call began to wait."""
        while call is not None:
            with self._mutex:
                if self._waiting is not call:
                    return
                c.fdsm_interrupt(call[0])
            time.sleep(_REPEAT_SECONDS)


_watcher: Optional[_Watcher] = None


def _forget_watcher() -> None:
    global _watcher
    _watcher = None


os.register_at_fork(after_in_child=_forget_watcher)


def call_interruptibly(function: Callable[..., int], handle: int, arguments: tuple[object, ...]) -> int:
    """Calls `function(handle, *arguments)`. On the main thread, Ctrl-C raises KeyboardInterrupt from here."""
    global _watcher
    if threading.current_thread() is not threading.main_thread():
        return function(handle, *arguments)
    if _watcher is None:
        _watcher = _Watcher()
    return _watcher.call(function, handle, arguments)
