#!/usr/bin/env python3
"""Checks the history files of one cluster against the promises. Exits with 1 if safety was violated."""

import argparse
import gc
import sys
from collections.abc import Sequence
from pathlib import Path

import history as h
from history import Fault, Op
from jobs import FAILING, SPARING, STOPPING, check_job
from report import Promise, Report
from restarts import check_restarts
from safety import ISOLATING, Safety
from timing import check_outsiders, check_timing

RELEVANT = {Promise.NEVER_STALE: ISOLATING, Promise.IN_TURN: (),
            Promise.POWER_CUT: ("stop-all",), Promise.CORRUPT: ("corrupt", "fill"),
            Promise.HOSTS: ("retire",), Promise.UPGRADE: ("upgrade",), Promise.REJOIN: SPARING,
            Promise.UNFINISHED: FAILING, Promise.ASKED: FAILING, Promise.VERDICT: FAILING, Promise.FAMILY: (),
            Promise.LOADED: ("reload",), Promise.JOINED: ("join",), Promise.FORGET: ("forget",),
            Promise.CLEAN_STOP: (*STOPPING, "drain"), Promise.UNARCHIVE: ("lose-disks", "branch")}


def count_faults(report: Report, faults: list[Fault]) -> None:
    kinds = [fault.kind for fault in faults if fault.kind != "snapshot"]
    for promise in report.operations:
        report.faults[promise] = sum(kind in RELEVANT.get(promise, kinds) for kind in kinds)


def check(ops: list[Op], faults: list[Fault] | None, skew_us: float = 0, complete: bool = True) -> Report:
    """Without a list of faults, waits cannot be judged."""
    report = Report()
    if any(op.kind in (h.RESTORE, h.NO_RESTORE) for op in ops):
        check_job(ops, faults or [], report)
        if faults is not None:
            check_outsiders(ops, faults, skew_us, report)
            check_restarts(ops, faults, report)
    else:
        Safety(ops, faults or [], complete, report).check()
        if faults is not None:
            check_timing(ops, faults, skew_us, report)
    count_faults(report, faults or [])
    longest = max((op.end - op.start - skew_us for op in ops if op.code != h.NO_ANSWER), default=0)
    unknown = sum(op.code in h.IN_DOUBT for op in ops)
    report.notes.append(f"{len(ops):,} records, {unknown} of unknown outcome, "
                        f"longest wait anywhere {longest / h.SECOND:.2f} s")
    return report


def check_files(paths: list[Path], faults: list[Fault] | None, skew_us: float, complete: bool,
                notes: Sequence[Op] = ()) -> Report:
    gc.disable()  # It would keep scanning the records, which all stay in use.
    ops = [op for path in paths for op in h.read_history(path, skew_us)]
    if not ops:
        raise ValueError("the histories are empty")
    return check([*ops, *notes], faults, skew_us, complete)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("histories", type=Path, nargs="+")
    parser.add_argument("--skew-ms", type=float, default=0, help="the most that any two clocks differ")
    parser.add_argument("--faults", type=Path, help="JSON lines of kind, nodes, start and end (microseconds)")
    parser.add_argument("--incomplete", action="store_true", help="some histories were lost with their hosts")
    parser.add_argument("--new-run", type=float, action="append", default=[], metavar="UNIX_SECONDS",
                        help="when a job was started again after all its launchers had gone")
    options = parser.parse_args()
    runs = [Op(h.NEW_RUN, 0, 0, start * h.SECOND, start * h.SECOND) for start in options.new_run]
    try:
        faults = h.read_faults(options.faults) if options.faults else None
        report = check_files(options.histories, faults, options.skew_ms * 1000, not options.incomplete, runs)
    except (OSError, ValueError) as error:
        parser.error(str(error))
    print(report.markdown())
    return 0 if report.is_safe() else 1


if __name__ == "__main__":
    sys.exit(main())
