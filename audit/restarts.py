"""Finds the restarts of a job, and the ends of its onlookers, that no fault called for."""

from itertools import pairwise

import history as h
from history import Fault, Op
from jobs import SPARING, is_of_rank
from report import Promise, Report
from timing import HARMLESS, during

SPARE_THE_JOB = (*HARMLESS, *SPARING, "snapshot", "stand-still", "branch")


def check_restarts(ops: list[Op], faults: list[Fault], report: Report) -> None:
    attempts = h.grouped(filter(is_of_rank, ops), lambda op: op.process).items()
    lives = sorted((min(op.start for op in own), max(op.start for op in own), number)
                   for number, own in attempts)
    for (_, last_seen, number), (next_seen, _, _) in pairwise(lives):
        met = during(faults, min(last_seen, next_seen), next_seen)
        report.expect(Promise.NEEDLESS, any(fault.kind not in SPARE_THE_JOB for fault in met),
                      f"attempt {number} ended after {last_seen / h.SECOND:.3f}", *met)
    for op in ops:
        if op.kind == h.ENDED:
            met = during(faults, op.start, op.start)
            excused = any(op.node in (*fault.nodes, *fault.beside) or len(fault.nodes) > 2
                          for fault in met if fault.kind not in HARMLESS)
            report.expect(Promise.LOAD_ALONE, excused, "an outsider ended with no cause", op, *met)
