"""Uses the built product as a user would: through its command, from a folder of one's own."""

import contextlib
import os
import random
import socket
import subprocess
import sys
import tempfile
import unittest
from collections.abc import Iterator
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ["FDSM_BUILD"])
FDSM = BUILD / "bin" / "fdsm"
Argument = str | int | Path
# On a shared node no page moves, so a test would say little.
os.environ.setdefault("FDSM_NODES", "separate")

_claims: list[socket.socket] = []


def own_subnet() -> str:
    """The start of loopback addresses that no other test on this machine gets while this process lives."""
    _claims.append(socket.socket(socket.AF_UNIX))
    while True:
        prefix = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}."
        with contextlib.suppress(OSError):
            _claims[-1].bind(f"\0fdsm-test-{prefix}")
            return prefix


def words_of(command: tuple[Argument, ...]) -> list[str]:
    words = [str(word) for word in command]
    starts_job = words[:2] in ([str(FDSM), "run"], [str(FDSM), "join"])
    if starts_job and "FDSM_TEST_UNLENT" in os.environ and not {"--lending", "--no-lending"} & set(words):
        words.insert(2, "--no-lending")
    return words


def run(*command: Argument, env: dict[str, str] | None = None, cwd: Path | None = None) -> str:
    """Returns all that the command printed. It must succeed."""
    status, output = attempt(*command, env=env, cwd=cwd)
    assert status == 0, f"{command} ended with {status}:\n{output}"
    return output


def attempt(
    *command: Argument, env: dict[str, str] | None = None, cwd: Path | None = None
) -> tuple[int, str]:
    with Background(*command, env=env, cwd=cwd) as process:
        return process.finish()


class Background:
    """A command whose output is read while it runs. Leaving the `with` ends it."""

    def __init__(
        self, *command: Argument, env: dict[str, str] | None = None, cwd: Path | None = None
    ) -> None:
        self.output = ""
        self.process = subprocess.Popen(
            words_of(command),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
            env=env,
            cwd=cwd,
        )
        assert self.process.stdout is not None
        self._lines = self.process.stdout

    def __enter__(self) -> "Background":
        return self

    def __exit__(self, *_: object) -> None:
        self.process.terminate()
        self.process.wait()
        self._lines.close()

    def await_line(self, words: str) -> None:
        for line in self._lines:
            self.output += line
            if words in line:
                return
        raise AssertionError(f"it ended without printing {words!r}:\n{self.output}")

    def finish(self) -> tuple[int, str]:
        self.output += self._lines.read()
        return self.process.wait(), self.output


@contextlib.contextmanager
def cluster(folder: Path, nodes: int = 0, size: str = "16M") -> Iterator[Path]:
    """A new cluster, or with no `nodes` the one that the folder holds."""
    try:
        run(FDSM, "cluster", "up", "--dir", folder, *(["-n", str(nodes), "--size", size] if nodes else []))
        yield folder
    finally:
        attempt(FDSM, "cluster", "down", "--dir", folder)


def socket_of(folder: Path, node: int = 0) -> Path:
    return folder / f"node-{node}" / "socket"


def python_on(folder: Path, node: int, code: str) -> Background:
    """Another process, with `block` attached to that node."""
    preamble = "import fdsm, numpy, os, signal, sys; block = fdsm.attach(sys.argv[1])\n"
    return Background(sys.executable, "-u", "-c", preamble + code, socket_of(folder, node))


def install(prefix: Path) -> dict[str, str]:
    """Installs the build. Returns an environment that knows of that installation and of no other."""
    run("cmake", "--install", BUILD, "--prefix", prefix)
    library = next(prefix.rglob("libfdsm.so")).parent
    return {
        "PATH": f"{prefix}/bin:{Path(sys.executable).parent}:{os.environ['PATH']}",
        "PKG_CONFIG_PATH": str(library / "pkgconfig"),
        "CMAKE_PREFIX_PATH": str(prefix),
        "PYTHONPATH": str(prefix / "lib/python3/dist-packages"),
        "TMPDIR": str(prefix.parent),
        "FDSM_NODES": os.environ["FDSM_NODES"],
    }


class UserTest(unittest.TestCase):
    """Each test has an empty `folder`."""

    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="fdsm-")))
