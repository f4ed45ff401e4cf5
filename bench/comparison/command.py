"""The command line of bench/compare."""

import argparse
import fnmatch
import importlib.util
import os
import platform
import signal
import sys
import tempfile
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path

from . import report
from .results import Result, Runs
from .rig import Failed, Figures, Rig
from .rows import Row, all_rows

KILL_PERIOD = 60
LENGTH = 300
OCEAN_STEPS = 200


def positive(text: str) -> float:
    if not float(text) > 0:
        raise argparse.ArgumentTypeError("must be more than zero")
    return float(text)


def count(text: str) -> int:
    positive(text)
    return int(text)


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description="Runs fdsm's benchmarks beside their peers.")
    add = parser.add_argument
    add("rows", nargs="*", help="names or patterns such as 'ocean*' (default: all)")
    add("--list", action="store_true", help="list the rows")
    add("--build", type=Path, default=Path(__file__).resolve().parents[2] / "build", help="the build folder")
    add("--beside", type=Path, action="append", default=[], help="another build, to take turns with this one")
    add("--peers", type=Path, action="append", default=[], help="a folder with valkey-server, etcd or mpirun")
    add("--cores", type=count, help="confine every process to this many cores (default: all)")
    add("--repeats", type=count, default=3, help="runs of each contender (default: 3)")
    add("--seconds", type=positive, default=5, help="of each timed run (default: 5)")
    add("--only", choices=("fdsm", "peers"), help="leave the other side out")
    add("--tune", action="append", default=[], metavar="NAME=VALUE", help="passed on to fdsm")
    add("--most-ranks", type=count, help="cap the ranks of fdsm and MPI, for a trial on a small machine")
    add("--run-option", action="append", default=[], metavar="WORD", help="passed on to `fdsm run`")
    add("--ocean-steps", type=count, default=OCEAN_STEPS, help="of the ocean's short rows (default: 200)")
    add("--length", type=positive, default=LENGTH, help="seconds of the ocean's long rows (default: 300)")
    add(
        "--kill-period",
        type=positive,
        default=KILL_PERIOD,
        help="seconds between the ocean's kills (default: 60)",
    )
    add("--timeout", type=positive, default=1800, help="seconds after which a run has failed (default: 1800)")
    add("--scratch", type=Path, default=Path(tempfile.gettempdir()), help="a folder on the disk to measure")
    add("--json", type=Path, help="write every run's figures to this file")
    add("--charts", type=Path, help="draw a chart for each row into this folder")
    return parser


def choose_rows(parser: argparse.ArgumentParser, patterns: list[str]) -> list[Row]:
    rows = all_rows()
    for pattern in patterns:
        if not fnmatch.filter([row.name for row in rows], pattern):
            parser.error(f"no row is called {pattern}; --list shows them")
    return [row for row in rows if any(fnmatch.fnmatch(row.name, pattern) for pattern in patterns or ["*"])]


def with_build(build: Path, run: Callable[[Rig], Figures], rig: Rig) -> Figures:
    return run(replace(rig, programs=build.resolve() / "bin"))


def run_row(rig: Rig, row: Row, repeats: int, only: str | None, beside: list[Path]) -> Result:
    """Contenders take turns, so that a slow minute of the machine does not fall on one of them."""
    entries = [(Runs(label, True), run) for label, run in row.ours.items() if only != "peers"]
    first = next(iter(row.ours.values()))
    entries += [(Runs(f"fdsm of {build}", True), partial(with_build, build, first)) for build in beside]
    entries += [(Runs(label, False), run) for label, run in row.peers.items() if only != "fdsm"]
    for repeat in range(repeats):
        # Peers go first, since their answers are needed to check ours.
        for runs, run in sorted(entries, key=lambda entry: entry[0].ours):
            print(f"... {row.name}: {runs.label}, {repeat + 1} of {repeats}", file=sys.stderr)
            try:
                runs.figures.append(run(rig))
            except Failed as failure:
                runs.errors.append(str(failure))
    sizes = rig.most_ranks, rig.ocean_steps, rig.kill_period, rig.length
    trial = sizes != (None, OCEAN_STEPS, KILL_PERIOD, LENGTH)
    return Result(row, [runs for runs, _ in entries], trial)


def main() -> int:
    os.environ.setdefault("FDSM_NODES", "separate")  # Each node stands for a host.
    parser = make_parser()
    options = parser.parse_args()
    rows = choose_rows(parser, options.rows)
    if options.list:
        print("\n".join(f"{row.name:<24}{row.title}" for row in rows))
        return 0

    cores = sorted(os.sched_getaffinity(0))
    if (options.cores or 0) > len(cores):
        parser.error(f"--cores {options.cores} is more than the {len(cores)} that this process may use")
    if options.charts and importlib.util.find_spec("matplotlib") is None:
        parser.error("--charts needs matplotlib (Debian: python3-matplotlib)")
    for folder in (options.build / "bin", options.scratch, (options.json or Path()).parent):
        if not folder.is_dir():
            parser.error(f"there is no folder {folder}")
    os.sched_setaffinity(0, cores[: options.cores])
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    rig = Rig(
        programs=options.build.resolve() / "bin",
        peer_folders=[folder.resolve() for folder in options.peers],
        scratch=options.scratch.resolve(),
        seconds=options.seconds,
        timeout=options.timeout,
        most_ranks=options.most_ranks,
        tune=options.tune,
        kill_period=options.kill_period,
        length=options.length,
        ocean_steps=options.ocean_steps,
        run_options=options.run_option,
    )
    setting = {"command": sys.argv[1:], "cores": options.cores or len(cores), "kernel": platform.release()}
    results: list[Result] = []
    try:
        for row in rows:
            result = run_row(rig, row, options.repeats, options.only, options.beside)
            if not result.contenders:
                continue
            results.append(result)
            print(report.describe(result), flush=True)
            if options.json:
                report.write_json(results, setting, options.json)
            if options.charts:
                report.draw(result, options.charts)
    except KeyboardInterrupt:
        return 130
    print(report.summary(results))
    failed = any(runs.errors for result in results for runs in result.contenders)
    return 1 if failed or any(result.digests_differ() for result in results) else 0
