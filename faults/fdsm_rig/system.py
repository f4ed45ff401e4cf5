"""Processes and namespaces."""

import contextlib
import ctypes
import os
import select
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

Word = str | int | float | Path
T = TypeVar("T")
PATIENCE = 120.0  # Seconds after which a wait counts as a hang. It is no claim about speed.
CLONE_NEWNS, CLONE_NEWNET, PR_SET_CHILD_SUBREAPER = 0x20000, 0x40000000, 36
IS_ROOT = Path("/proc/self/uid_map").read_text().split() == ["0", "0", "4294967295"]


class Violation(Exception):
    """A promise was broken, in a way that ends the scenario."""


class Skipped(Exception):
    """This machine or these options do not allow the scenario."""


def require(condition: object, otherwise: str) -> None:
    if not condition:
        raise Violation(otherwise)


def eventually(probe: Callable[[], T | None], what: str, interval: float = 0.01) -> T:
    deadline = time.monotonic() + PATIENCE
    while not (found := probe()):
        require(time.monotonic() < deadline, f"it did not happen within {PATIENCE:.0f} s that {what}")
        time.sleep(interval)
    return found


def attempt(
    *command: Word, text: str = "", env: dict[str, str] | None = None, errors: bool = True
) -> tuple[int, str]:
    """`env` adds to our own. Without `errors`, only the standard output is returned."""
    done = subprocess.run(
        list(map(str, command)),
        input=text,
        text=True,
        env=os.environ | (env or {}),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT if errors else subprocess.DEVNULL,
    )
    return done.returncode, done.stdout


def run(*command: Word, text: str = "", env: dict[str, str] | None = None) -> str:
    status, output = attempt(*command, text=text, env=env)
    require(status == 0, f"`{' '.join(map(str, command))}` ended with {status}: {output.strip()}")
    return output


def adopt_orphans() -> None:
    """Nodes that `fdsm cluster up` leaves behind become our children, so we learn how they end."""
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)


def isolate() -> bool:
    """Moves us into network and mount namespaces of our own, if allowed. Call it before starting threads."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
        return False
    run("mount", "--make-rprivate", "/")
    run("ip", "link", "set", "lo", "up")
    return True


class Process:
    """A handle that never comes to mean another process."""

    def __init__(self, pid: int) -> None:
        self.pid = pid
        self._handle = open(os.pidfd_open(pid), "rb", buffering=0)
        self._status: int | None = None

    @classmethod
    def start(
        cls, command: Sequence[Word], log: Path, env: dict[str, str] | None = None, pipes: Sequence[int] = ()
    ) -> "Process":
        """`pipes`, if given, become its input and output."""
        words = list(map(str, command))
        with log.open("ab") as errors, open(os.devnull) as nothing:
            ends = [*(pipes or (nothing.fileno(), errors.fileno())), errors.fileno()]
            actions = [(os.POSIX_SPAWN_DUP2, end, number) for number, end in enumerate(ends)]
            environment = os.environ | (env or {})
            ignored = (signal.SIGPIPE, signal.SIGXFSZ)  # By Python.
            return cls(os.posix_spawnp(words[0], words, environment, file_actions=actions, setsigdef=ignored))

    @classmethod
    def named_in(cls, pid_file: Path, mark: Path) -> "Process | None":
        """The file may be stale, so the process must have `mark` in its arguments or environment."""
        with contextlib.suppress(OSError, ValueError):
            process = cls(int(pid_file.read_text()))
            if process.mentions(mark):
                return process
        return None

    def mentions(self, mark: Path) -> bool:
        """It runs, and has that path in its arguments or environment."""
        with contextlib.suppress(OSError):
            words = b"".join(Path(f"/proc/{self.pid}/{part}").read_bytes() for part in ("cmdline", "environ"))
            return bytes(mark) + b"\0" in words and not self.has_ended()
        return False

    def _threads(self) -> list[Path]:
        with contextlib.suppress(OSError):
            return [] if self.has_ended() else list(Path(f"/proc/{self.pid}/task").iterdir())
        return []

    def descendants(self) -> list["Process"]:
        children = []
        for thread in self._threads():
            with contextlib.suppress(OSError):
                for pid in (thread / "children").read_text().split():
                    with contextlib.suppress(ProcessLookupError):
                        children.append(Process(int(pid)))
        return children + [other for child in children for other in child.descendants()]

    def stop(self) -> None:
        """Returns when every thread has stopped."""
        self.send(signal.SIGSTOP)
        for thread in self._threads():
            with contextlib.suppress(OSError):
                while (thread / "stat").read_text().rpartition(")")[2].split()[0] not in "TZX":
                    time.sleep(0.005)

    def send(self, number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self._handle.fileno(), number)

    def has_ended(self, within: float = 0) -> bool:
        waiting = select.poll()
        waiting.register(self._handle, select.POLLIN)
        return bool(waiting.poll(within * 1000))

    def status(self) -> int | None:
        """Minus the number for a signal. None while it runs, or if it is not our child."""
        if self._status is None:
            with contextlib.suppress(ChildProcessError):
                if ended := os.waitid(os.P_PIDFD, self._handle.fileno(), os.WEXITED | os.WNOHANG):
                    self._status = ended.si_status if ended.si_code == os.CLD_EXITED else -ended.si_status
        return self._status

    def wait(self, what: str) -> int | None:
        require(self.has_ended(PATIENCE), f"{what} did not finish within {PATIENCE:.0f} s")
        return self.status()


def send(processes: Iterable[Process], number: int) -> None:
    for process in processes:
        process.send(number)


def kill(processes: Sequence[Process]) -> None:
    """All at once. Returns when they are gone."""
    send(processes, signal.SIGKILL)
    for process in processes:
        process.wait("a killed process")


def spinners(count: int) -> list[Process]:
    return [Process.start(["/bin/sh", "-c", "while :; do :; done"], Path(os.devnull)) for _ in range(count)]


@contextlib.contextmanager
def starved(processes: Sequence[Process]) -> Iterator[None]:
    """Leaves these processes' main threads ready to run, but behind busy loops on one core. It needs root."""
    cores = os.sched_getaffinity(0)
    policies = {}
    hogs = spinners(8 if processes else 0)
    try:
        for process in [*processes, *hogs]:
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(process.pid, {max(cores)})
                if process in processes:
                    policies[process] = os.sched_getscheduler(process.pid)
                    os.sched_setscheduler(process.pid, os.SCHED_IDLE, os.sched_param(0))
        yield
    finally:
        kill(hogs)
    for process, policy in policies.items():
        with contextlib.suppress(ProcessLookupError):
            if not process.has_ended():
                os.sched_setscheduler(process.pid, policy, os.sched_param(0))
                os.sched_setaffinity(process.pid, cores)
