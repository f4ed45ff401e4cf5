"""Running programs and reading their figures."""

import contextlib
import os
import resource
import shutil
import subprocess
import tempfile
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

Figures = dict[str, float | str]


class Failed(Exception):
    """A run gave no figures."""


class Missing(Failed):
    """A program that the run needs is not there."""


def parse_figures(line: str) -> Figures:
    figures: Figures = {}
    for word in line.split():
        key, sign, value = word.partition("=")
        if sign:
            try:
                figures[key] = value if key == "digest" else float(value)
            except ValueError:
                figures[key] = value
    return figures


def stop(process: "subprocess.Popen[str]") -> None:
    process.terminate()
    try:
        process.wait(20)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()


def children_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


@dataclass
class Rig:
    """What all the runs of one comparison share."""

    programs: Path
    peer_folders: list[Path]
    scratch: Path
    seconds: float
    timeout: float
    most_ranks: int | None
    tune: list[str]
    kill_period: float
    length: float
    ocean_steps: int
    run_options: list[str]
    # What one run of the ocean learns for the next.
    digests: dict[str, str] = field(default_factory=dict)
    paces: dict[Path, float] = field(default_factory=dict)  # Each build's seconds a step.

    def built(self, name: str) -> str:
        if not (self.programs / name).is_file():
            raise Missing(f"{self.programs / name} is not built")
        return str(self.programs / name)

    def installed(self, *names: str) -> str:
        path = os.pathsep.join([*map(str, self.peer_folders), os.environ.get("PATH", "")])
        for name in names:
            if found := shutil.which(name, path=path):
                return found
        raise Missing(f"{' or '.join(names)} is neither on PATH nor in a --peers folder")

    def ranks(self, wanted: int) -> int:
        return min(wanted, self.most_ranks or wanted)

    def tuning(self) -> list[str]:
        return [word for setting in self.tune for word in ("--tune", setting)]

    def launcher(self, ranks: int, folder: Path, *options: str) -> list[str]:
        cluster = ["-n", str(self.ranks(ranks)), "--dir", str(folder / "cluster"), *self.tuning()]
        return [self.built("fdsm"), "run", *cluster, *self.run_options, *options, "--"]

    @contextlib.contextmanager
    def folder(self) -> Iterator[Path]:
        with tempfile.TemporaryDirectory(prefix="fdsm-compare-", dir=self.scratch) as name:
            yield Path(name)

    def run(
        self, command: list[str], on_line: Callable[[str], None] | None = None, extra_time: float = 0
    ) -> list[str]:
        """Returns the lines of standard output."""
        lines = []
        with tempfile.TemporaryFile("w+") as errors:
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=errors, text=True
            )
            alarm = threading.Timer(self.timeout + extra_time, stop, [process])
            alarm.start()
            try:
                assert process.stdout is not None
                for line in process.stdout:
                    lines.append(line.strip())
                    if on_line:
                        on_line(line)
                process.wait()
            finally:
                alarm.cancel()
                stop(process)
            if process.returncode != 0:
                errors.seek(0)
                cause = "\n".join(errors.read().splitlines()[-5:])
                raise Failed(f"{' '.join(command)} ended with status {process.returncode}\n{cause}")
        return lines

    def figures(self, command: list[str]) -> Figures:
        return last_with("workload", self.run(command))


def last_with(key: str, lines: list[str]) -> Figures:
    for figures in map(parse_figures, reversed(lines)):
        if key in figures:
            return figures
    raise Failed(f"the output has no line with {key}=")


def wait_figures(waits: list[float]) -> Figures:
    """The usual quantiles, from waits in seconds."""
    ordered = sorted(waits)
    shares = {"p50_us": 0.5, "p99_us": 0.99, "p999_us": 0.999, "max_us": 1.0}
    return {
        key: 1e6 * ordered[min(int(share * len(ordered)), len(ordered) - 1)]
        for key, share in shares.items()
        if ordered
    }
