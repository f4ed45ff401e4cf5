#!/usr/bin/env python3
"""Runs the whole audit and prints its table.

Exits with 1 if safety was violated, 2 if it broke off, or 3 if only a time bound was missed.
"""

import argparse
import os
import pickle
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "faults"))  # For the rig.

from report import Report  # noqa: E402
from scenario import VICTIMS, Scenario  # noqa: E402

SCENARIOS = ("load-disk", "load-memory", "job-disk", "job-memory", "stencil-disk", "stencil-memory",
             "load-disk-local", "stencil-disk-local", "race-disk", "race-memory", "race-disk-local",
             "race-disk-tight", "tiles-disk-six",
             "rewind-disk", "rewind-memory", "rewind-disk-local", "rewind-disk-snug", "rewind-memory-unlent",
             "job-disk-unlent", "stencil-disk-unlent", "race-disk-unlent", "tiles-disk-six-unlent",
             "arrays-disk", "arrays-disk-unlent", "load-disk-varied", "race-disk-varied",
             "rumour-disk", "rumour-memory", "rumour-disk-local", "rumour-disk-tight", "rumour-disk-doubled",
             "rumour-disk-sparse", "rumour-disk-varied", "rumour-disk-unlent", "rumour-disk-unrestored",
             "steps-disk", "steps-memory", "steps-disk-local", "steps-disk-paired", "steps-disk-unlent",
             "steps-disk-plain")
# These run only when named.
LARGE = ("load-memory-crowd", "load-memory-packed", "load-memory-gateways", "stencil-disk-racks",
         "race-memory-watched", "steps-disk-gateways")
# See sabotage.cpp.
SABOTAGE = ("barrier", "wait", "step", "proof", "unpack", "unmap", "start", "write", "lock", "cache",
            "sum", "refresh", "leftover", "recut", "get", "put", "repeat", "doubt", "load", "join",
            "due", "hook", "protect", "keep", "late", "seldom", "stop", "glance")
BUGS = Path(__file__).resolve().parents[1] / "tests/protocol/mutants/bugs"
CHECKING_SECONDS = 200
# A scenario's packets and processes cannot leave its namespaces. The shell reaps orphans there.
ISOLATED = ["unshare", *(["--map-root-user"] if os.geteuid() else []), "--net", "--pid", "--fork",
            "--kill-child", "--mount-proc", "sh", "-c", '"$@"; exit', "sh"]


def network() -> str:
    return os.readlink("/proc/self/ns/net")


def watch(children: list[subprocess.Popen[bytes]], folder: Path, until: float) -> str:
    """Waits for the scenarios, and measures meanwhile how much the machine itself stalls."""
    late = sync = 0.0
    with (folder / "probe").open("wb", buffering=0) as probe:
        while time.monotonic() < until and any(child.poll() is None for child in children):
            start = time.monotonic()
            time.sleep(0.1)
            woken = time.monotonic()
            probe.write(b".")
            os.fdatasync(probe.fileno())
            late, sync = max(late, woken - start - 0.1), max(sync, time.monotonic() - woken)
    return (f"machine: load {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores, latest wake-up {late:.2f} s, "
            f"slowest sync {sync:.2f} s")


def run_together(names: list[str], seconds: int, folder: Path, total: Report) -> bool:
    """Adds the scenarios' reports to `total`. Returns whether all of them finished."""
    finished, environment = True, {**os.environ, "FDSM_AUDIT_OUTSIDE": network()}
    children = [subprocess.Popen([*ISOLATED, sys.executable, "-B", __file__, *sys.argv[1:],
                                  "--inside", folder / name], env=environment, start_new_session=True)
                for name in names]
    try:
        total.notes.append(watch(children, folder, time.monotonic() + seconds + CHECKING_SECONDS))
    finally:
        for child in children:
            child.kill()
    for name, child in zip(names, children):
        if child.wait() == 0:
            total.merge(name, pickle.loads((folder / name / "report").read_bytes()))
        else:
            finished = False
            total.notes.append(f"**{name} did not finish**")
    return finished


def audit(options: argparse.Namespace) -> int:
    parent = os.environ.get("TMPDIR") or "/var/tmp"
    folder = Path(tempfile.mkdtemp(prefix="fdsm-audit-", dir=parent)).resolve()
    total, names = Report(), options.only or list(SCENARIOS)
    groups = [names[turn::options.turns] for turn in range(min(options.turns, len(names)))]
    failed = not all([run_together(group, options.seconds, folder, total) for group in groups])
    print(f"Seed {options.seed}\n\n{total.markdown()}")
    if failed or options.keep or any(total.violations.values()):
        print(f"\nHistories and logs are in {folder}")
    else:
        shutil.rmtree(folder)
    return 1 if not total.is_safe() else 2 if failed else 3 if any(total.violations.values()) else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, help="the folder with fdsm and fdsm-recorder")
    parser.add_argument("--released", type=Path, help="the last release's build/bin, to upgrade from")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=200, help="how long the clusters run [200]")
    parser.add_argument("--turns", type=int, default=1, choices=range(1, len(SCENARIOS) + 1), metavar="N",
                        help="run the scenarios in N groups, one after another, on few cores [1]")
    parser.add_argument("--only", choices=SCENARIOS + LARGE, action="append")
    parser.add_argument("--fault", choices=VICTIMS, action="append", help="inject only these kinds")
    parser.add_argument("--sabotage", choices=SABOTAGE, help="break the system, to see the audit fail")
    parser.add_argument("--planted", metavar="BUG", help="run nodes with a bug of tests/protocol/mutants")
    parser.add_argument("--keep", action="store_true", help="keep the files even if nothing was found")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    for name in ("fdsm-mutants" if options.planted else "fdsm", "fdsm-recorder"):
        if not (options.binaries / name).is_file():
            parser.error(f"{options.binaries} has no {name}")
    if options.planted and not any(f"[{options.planted}]" in path.read_text().splitlines()
                                   for path in BUGS.glob("*.toml")):
        parser.error(f"{BUGS} has no bug named {options.planted}")
    if not options.inside:
        return audit(options)
    if os.getppid() != 1 or os.environ.get("FDSM_AUDIT_OUTSIDE", network()) == network():
        parser.error("--inside is for the audit's own namespaces")
    options.inside.mkdir()
    scenario = Scenario(options.binaries.resolve(), options.inside, options.inside.name, options.seed,
                        options.seconds)
    if options.sabotage:
        library = next(options.binaries.resolve().parent.rglob("libfdsm-sabotage.so"))
        scenario.cluster.environment.update(LD_PRELOAD=str(library), FDSM_AUDIT_SABOTAGE=options.sabotage)
    if options.planted:
        scenario.cluster.fdsm = options.binaries.resolve() / "fdsm-mutants"
        scenario.cluster.environment["FDSM_PLANTED"] = options.planted
    released = options.released and options.released.resolve()
    report = scenario.run(options.fault or list(VICTIMS), released)
    (options.inside / "report").write_bytes(pickle.dumps(report))
    return 0


if __name__ == "__main__":
    sys.exit(main())
