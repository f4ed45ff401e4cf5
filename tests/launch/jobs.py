"""What the launcher's tests share."""

import contextlib
import os
import re
import shlex
import signal
import time
from collections.abc import Callable
from pathlib import Path

from user import BUILD, FDSM, Argument, Background, UserTest, attempt, own_subnet, run, socket_of

STEPPER = BUILD / "bin" / "test-stepper"
SMALL: list[Argument] = ["--size", "16M"]
# Begins a script that does not use the block, and is to succeed.
ATTACH = f"{shlex.quote(str(STEPPER))} peek >/dev/null; "
# Runs the command that follows as systemd runs a unit's.
AS_UNIT = "sh", "-c", 'SYSTEMD_EXEC_PID=$$ exec "$@"', "sh"


def eventually(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, f"it never happened that {what}"
        time.sleep(0.02)


def environment_of(pid: int) -> dict[str, str]:
    entries = Path(f"/proc/{pid}/environ").read_bytes().decode(errors="replace").split("\0")
    return dict(entry.partition("=")[::2] for entry in entries)


def pid_in(file: Path) -> int:
    eventually(file.exists, f"{file} appeared")
    return int(file.read_text())


def await_death(pid: int) -> None:
    """Of a child of a stopped launcher."""
    eventually(lambda: ") Z " in Path(f"/proc/{pid}/stat").read_text(), f"{pid} had ended")


def node_pid(folder: Path, node: int) -> int:
    return pid_in(folder / f"node-{node}" / "pid")


def rank_pid(folder: Path, rank: int) -> int:
    return pid_in(folder / f"rank-{rank}.pid")


def node_of_rank(folder: Path, rank: int) -> str:
    return Path(environment_of(rank_pid(folder, rank))["FDSM_SOCKET"]).parent.name


def steps(word: str, output: str) -> list[int]:
    return [int(step) for step in re.findall(rf"{word} (?:at step )?(\d+)", output)]


def from_outside(folder: Path, what: str, node: int = 0) -> str:
    return run(STEPPER, what, env={**os.environ, "FDSM_SOCKET": str(socket_of(folder, node))}).strip()


class JobTest(UserTest):
    """Every process that a test starts carries a mark, and none may be left when it ends."""

    def setUp(self) -> None:
        super().setUp()
        self.dir = self.folder / "a cluster"
        self.stop_file = self.folder / "stop"
        os.environ["FDSM_TEST_MARK"] = os.environ["TMPDIR"] = str(self.folder)
        os.environ["XDG_CONFIG_HOME"] = str(self.folder / "home")
        self.addCleanup(self.check_nothing_is_left)

    def survivors(self) -> list[int]:
        marked = []
        for pid in (int(name) for name in os.listdir("/proc") if name.isdigit()):
            with contextlib.suppress(OSError):
                if environment_of(pid).get("FDSM_TEST_MARK") == str(self.folder):
                    marked.append(pid)
        return marked

    def check_nothing_is_left(self) -> None:
        left = self.survivors()
        for pid in left:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        self.assertEqual(left, [])

    def command(self, ranks: int, *options: Argument) -> list[Argument]:
        return [FDSM, "run", "-n", ranks, *SMALL, "--dir", self.dir, *options, "--"]

    def start_stepper(self, ranks: int, *options: Argument) -> Background:
        job = self.enterContext(Background(*self.command(ranks, *options), STEPPER, self.stop_file))
        job.await_line("passed")
        return job

    def await_restart(self, job: Background) -> None:
        job.await_line("begins at step")
        job.await_line("passed")

    def finish(self, *jobs: Background) -> str:
        """The stepper checks the block. This checks that no restart lost a checkpoint."""
        self.stop_file.touch()
        results = [job.finish() for job in jobs]
        output = "".join(text for _, text in results)
        self.assertEqual([status for status, _ in results], [0] * len(jobs), output)
        self.assertIn("ends at step", output)
        for _, text in results:
            for before, after in zip(text.split("begins at step"), text.split("begins at step")[1:]):
                self.assertGreaterEqual(int(after.split()[0]), max(steps("passed", before), default=0))
        self.stop_file.unlink()
        return output

    def assert_fails(self, status: int, words: str, *command: Argument) -> str:
        ended, output = attempt(*command)
        self.assertIn(words, output)
        self.assertEqual(ended, status, output)
        return output


class HostsTest(JobTest):
    """Loopback addresses stand for hosts."""

    shared = False

    def list_hosts(self, count: int, slots: int = 1) -> None:
        self.prefix = own_subnet()
        self.host_file = self.folder / "hosts"
        self.host_file.write_text(f"{self.prefix}[1-{count}] slots={slots}\r\n")

    def dir_of(self, host: int) -> Path:
        return self.dir if self.shared else self.folder / f"host-{host}"

    def where(self, host: int, key: str = "key") -> list[Argument]:
        place: list[Argument] = ["--host", f"{self.prefix}{host + 1}", "--dir", self.dir_of(host)]
        return [*SMALL, "--hosts", self.host_file, "--key", self.folder / key, *place]

    def launch(self, host: int, ranks: int, *options: Argument) -> Background:
        command = [FDSM, "run", "-n", ranks, *self.where(host), *options, "--", STEPPER, self.stop_file]
        return self.enterContext(Background(*command))

    def bring_up(self, hosts: int) -> None:
        commands = [
            self.enterContext(Background(FDSM, "cluster", "up", *self.where(i))) for i in range(hosts)
        ]
        for host in range(hosts):
            self.addCleanup(attempt, FDSM, "cluster", "down", "--dir", self.dir_of(host))
        self.assertEqual([command.finish() for command in commands], [(0, "")] * hosts)
