"""Checks that a starved machine can fail too, and that are therefore reported apart."""

import math

import history as h
from history import Fault, Op
from report import Promise, Report
from safety import highest_before

SERVICE = h.SECOND  # Allowed for the request itself, on top of what failures may cost.
NOTICE = 2 * h.SECOND  # Leases may still run out this long after the cluster is healthy again.
HARMLESS = ("pause-client", "starve")  # These may fence nobody.


def during(faults: list[Fault], start: float, end: float) -> list[Fault]:
    return [fault for fault in faults if fault.start < end and start < fault.end + NOTICE]


def check_wait(op: Op, end: float, faults: list[Fault], report: Report) -> float:
    """Returns the wait, or zero if no bound applies to it."""
    is_lock, wait = op.kind == h.LOCK, end - op.start
    met = during(faults, op.start, end) if wait > SERVICE / 10 else []
    if any(op.node in fault.nodes or len(fault.nodes) > 2 or fault.kind.startswith("starve") or
           (is_lock and fault.kind == "pause-client") for fault in met):
        return 0
    limit = SERVICE + sum(len(fault.nodes) for fault in met) * (4 if is_lock else 2) * h.SECOND
    report.expect(Promise.BOUNDED, wait <= limit, "waited too long", op, *met)
    return wait


def check_outsiders(ops: list[Op], faults: list[Fault], skew_us: float, report: Report) -> None:
    """A job may wait longer for a silent host, but those who read beside it may not."""
    waits = [check_wait(op, op.end - skew_us, faults, report) for op in ops
             if op.process == 0 and op.kind in (h.LOAD, h.READ) and op.code != h.NO_ANSWER]
    if waits:
        report.notes.append(f"longest wait of an outsider on a healthy host: {max(waits) / h.SECOND:.2f} s")


def check_timing(ops: list[Op], faults: list[Fault], skew_us: float, report: Report) -> None:
    longest = {False: 0.0, True: 0.0}
    grants = h.grouped((op for op in ops if op.kind == h.LOCK and op.code == h.OK), lambda op: op.key)
    finish = max(op.start for op in ops)
    for process in h.by_process(ops):
        last = process[-1]
        ended = last.kind == h.ENDED
        for op in process:
            end = op.end - skew_us if op.end < math.inf else last.start if ended else finish
            is_lock = op.kind == h.LOCK
            longest[is_lock] = max(longest[is_lock], check_wait(op, end, faults, report))
        chose = len(process) > 1 and process[-2].kind == h.QUIT
        met = during(faults, last.start, last.start)
        excused = chose or any(last.node in fault.nodes or len(fault.nodes) > 2
                               for fault in met if fault.kind not in HARMLESS)
        report.expect(Promise.LOAD_ALONE, not ended or excused, "ended with no cause", *process[-2:])

    for calls in grants.values():
        newest_at = highest_before(calls, lambda op: int(op.start))
        for call in calls:
            newest = newest_at(call.end - skew_us)
            if not during(faults, call.start, call.end):
                report.expect(Promise.IN_TURN, not newest or newest.start < call.start + SERVICE,
                              "overtaken by a much later call", call, newest)
    report.notes.append(f"longest wait outside a fault's own nodes: {longest[False] / h.SECOND:.2f} s, "
                        f"and {longest[True] / h.SECOND:.2f} s for a lock")
