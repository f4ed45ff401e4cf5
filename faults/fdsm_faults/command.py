"""The fdsm-faults command."""

import argparse
import gc
import os
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import fields
from pathlib import Path

from fdsm_rig.system import Skipped, Violation, adopt_orphans, isolate

from .cluster import Cluster, Setup
from .history import NEVER, BadHistory, read_histories
from .job import Job
from .scenarios import load, ocean, pulses, soak, staged, step_soak, timed
from .trial import Trial
from .verdict import judge

Scenario = Callable[[Trial], None]
SCENARIOS: dict[str, Scenario] = {
    scenario.__name__.replace("_", "-"): scenario
    for scenario in (
        *(
            load.storm,
            load.power_cut,
            load.attrition,
            load.host_changes,
            load.full_disk,
            load.overload,
        ),
        *(timed.bounded_wait, timed.thaw, timed.wrong_mtu, timed.bridge),
        *(staged.pairs, staged.former_owner, staged.paused_locks, staged.three_keepers, staged.most_gone),
        *(pulses.quiet_owner, pulses.quiet_split, pulses.quiet_waits),
        *(ocean.ocean, soak.soak, soak.ocean_soak, step_soak.ocean_step_soak),
    )
}
PASSED, FAILED, BAD_INPUT, SKIPPED = 0, 1, 2, 77
MOST_SHOWN = 20


def report(violations: list[str]) -> int:
    for violation in violations[:MOST_SHOWN]:
        print("VIOLATION", violation)
    return FAILED if violations else PASSED


def play(name: str, setup: Setup, parent: Path, keep: bool) -> int:
    folder = Path(tempfile.mkdtemp(prefix=f"fdsm-{name}-", dir=parent)).resolve()
    cluster = (Job if name.startswith("ocean") else Cluster)(setup, folder)
    trial = Trial(cluster, cluster.programs if isinstance(cluster, Job) else None)
    print(f"{name}: {setup.nodes} nodes, {setup.durability}, lease {setup.lease} s, seed {setup.seed}")
    print(f"  in {folder}")
    began, skipped = time.monotonic(), None
    try:
        SCENARIOS[name](trial)
    except Skipped as reason:
        skipped = reason
    except Violation as violation:
        trial.verdict.violations.append(str(violation))
        (folder / "pending.log").write_text(cluster.pending())
    finally:
        trial.close()

    verdict = trial.verdict
    if not verdict.violations and not keep:
        shutil.rmtree(folder)
    if skipped:
        print(f"{name}: skipped: {skipped}")
        return SKIPPED
    if verdict.kinds:
        print(verdict.summary())
    print("faults:", *(f"{kind}={count}" for kind, count in sorted(trial.faults.counts.items())))
    status = report(verdict.violations)
    print(
        f"{name}: {'FAILED' if status else 'passed'}: operations={verdict.kinds.total()} "
        f"faults={trial.faults.counts.total()} violations={len(verdict.violations)} "
        f"seconds={time.monotonic() - began:.0f}"
    )
    return status


def run(options: argparse.Namespace) -> int:
    adopt_orphans()
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    isolated = shutil.which("ip") is not None and isolate()
    if not isolated or shutil.which("nft") is None:
        print("Partitions are left out: they need root, iproute2 and nftables.")
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    names = (
        [name for name in SCENARIOS if "soak" not in name]
        if "all" in options.scenarios
        else options.scenarios
    )
    statuses = set()
    for durability in ("disk", "memory") if options.durability == "both" else (options.durability,):
        chosen = vars(options) | {"isolated": isolated, "durability": durability}
        setup = Setup(**{field.name: chosen[field.name] for field in fields(Setup)})
        statuses |= {play(name, setup, options.dir, options.keep) for name in names}
    return FAILED if FAILED in statuses else min(statuses)


def check(options: argparse.Namespace) -> int:
    histories = read_histories(options.histories)
    if not histories:
        raise BadHistory("the histories are empty, so there is nothing to check")
    wait = max((op.end - op.start for h in histories for op in h.ops if op.end < NEVER), default=0) / 1e9
    verdict = judge(histories, options.skew)
    print(verdict.summary())
    status = report(verdict.violations)
    print(
        f"clients={len(histories)} operations={verdict.kinds.total()} longest_wait={wait:.3f} "
        f"violations={len(verdict.violations)}"
    )
    return status


def within(low: float, high: float, kind: type) -> Callable[[str], object]:
    def number(text: str) -> object:
        if not low <= (value := kind(text)) <= high:
            raise argparse.ArgumentTypeError(f"{text} is not from {low} to {high}")
        return value

    return number


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(
        prog="fdsm-faults",
        description="Tests fdsm's promises on real processes, under faults.",
        epilog="Status 1: a promise was broken. 2: bad input. 77: every scenario was skipped.",
    )
    commands = top.add_subparsers(required=True, metavar="COMMAND")
    running = commands.add_parser(
        "run",
        help="play scenarios, each on a new cluster on this machine",
        formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="scenarios:\n" + "".join(f"  {name:16}{s.__doc__}\n" for name, s in SCENARIOS.items()),
    )
    running.set_defaults(action=run)
    add = running.add_argument
    add("scenarios", nargs="+", choices=[*SCENARIOS, "all"], metavar="SCENARIO", help="all: all but soaks")
    add("--nodes", type=within(6, 200, int), default=7, help="[7]")
    add("--one-address", action="store_true", help="nodes talk through shared memory; no links are cut")
    add("--durability", choices=["disk", "memory", "both"], default="disk", help="[disk]")
    add("--lease", type=within(0.05, 30, float), default=load.DEFAULT_LEASE, metavar="SECONDS", help="[1.25]")
    add("--memory", metavar="SIZE", help="each node's limit; a small one makes it drop pages")
    add("--pages", type=within(8, Cluster.size // 4096, int), default=64, help="that a random load uses [64]")
    add("--seed", type=within(0, 10**9, int), default=1, help="chooses the faults and operations [1]")
    add("--seconds", type=within(1, 10**7, float), default=60, help="of storm, overload and soaks [60]")
    add("--faults", type=within(1, 10**5, int), default=50, help="for ocean [50]")
    add("--sync", choices=["barrier", "neighbours"], help="for the ocean [by the seed: barrier if odd]")
    add("--layout", choices=["packed", "global"], default="packed", help="for the ocean [packed]")
    add("--overlap", action="store_true", help="the ocean's checkpoints are saved while it goes on")
    add("--no-lending", action="store_true", help="the ocean runs with that option")
    add("--dir", type=Path, default=os.environ.get("TMPDIR") or "/var/tmp", help="for files, kept on failure")
    add("--keep", action="store_true", help="keep the files of scenarios that pass, too")

    checking = commands.add_parser("check", help="judge histories that fdsm-recorder wrote")
    checking.set_defaults(action=check)
    add = checking.add_argument
    add(
        "histories",
        nargs="+",
        type=Path,
        metavar="FILE",
        help="those of all recorders since the pages were zeros",
    )
    add(
        "--skew",
        type=within(0, 3600, float),
        default=0,
        metavar="SECONDS",
        help="most that two clocks differ",
    )
    return top


def main(prefix: Path) -> int:
    options = parser().parse_args(namespace=argparse.Namespace(prefix=prefix))
    sys.stdout = open(sys.stdout.fileno(), "w", buffering=1, closefd=False)
    gc.set_threshold(1_000_000)  # Histories are millions of small objects.
    try:
        return int(options.action(options))
    except (BadHistory, OSError, Violation) as error:
        print(f"fdsm-faults: {error}", file=sys.stderr)
        return BAD_INPUT
    except KeyboardInterrupt:
        return 128 + signal.SIGINT
