"""Checks of the job that leaves its checkpoints to fdsm: see steps.cpp."""

from dataclasses import replace
from itertools import pairwise

import history as h
from history import Fault, Op
from report import Promise, Report
from safety import highest_before

MAX_LOST_SECONDS = 3
ROUNDS_A_STEP = 16


def saved_by_steps(ops: list[Op]) -> list[Op]:
    """A step that takes a checkpoint has waited for the one before."""
    taking = (op for op in ops if op.kind == h.STEP and op.code == h.OK and op.extra)
    return [replace(later, value=earlier.value)
            for own in h.grouped(taking, lambda op: (op.process, op.key)).values()
            for earlier, later in pairwise(own)]


def restores_from_memory(ops: list[Op]) -> bool:
    """Only a job that never learns which steps are due takes checkpoints in memory."""
    offers = [op for op in ops if op.kind in (h.STEP, h.DUE)]
    return bool(offers) and all(op.kind == h.STEP and not op.extra for op in offers)


def check_choices(ops: list[Op], report: Report) -> None:
    """`extra` is what `fdsm_checkpoint_due` said, or whether `fdsm_step` ran the program's function."""
    answers = (op for op in ops if op.kind in (h.STEP, h.DUE) and op.code == h.OK)
    for first, *others in h.grouped(answers, lambda op: (op.process, op.value)).values():
        for op in others:
            report.expect(Promise.CHOSEN, op.extra == first.extra, "they differ", first, op)


def check_glances(ops: list[Op], report: Report) -> None:
    """A step's stores bind outsiders from when they were made, if their attempt saved a later checkpoint."""
    proofs = [*saved_by_steps(ops), *(op for op in ops if op.kind == h.CHECKPOINT and op.code == h.OK)]
    saved = {(op.process, op.value) for op in proofs}
    lasted = {op.process: op.start for op in sorted(ops, key=lambda op: op.start)
              if op.kind == h.CHOSEN and (op.process, op.value) in saved}
    offers = h.grouped((op for op in ops if op.kind in (h.STEP, h.DUE)), lambda op: op.key)
    latest = {rank: highest_before(own, lambda op: int(op.start)) for rank, own in offers.items()}
    for op in ops:
        if op.kind == h.GLANCE and op.code == h.OK and op.key in latest:
            made = latest[op.key](op.start)
            if made and op.end < lasted.get(made.process, 0):
                author, reached = op.value >> 48, op.value >> 20 & (1 << 28) - 1
                is_fresh = author == made.process and reached >= made.value * ROUNDS_A_STEP
                report.expect(Promise.GLANCE, is_fresh, "it is old", op, made)


def check_clean_stops(ops: list[Op], report: Report) -> None:
    """The audit notes the time from its request until the job is at work again."""
    offers = [op for op in ops if op.kind in (h.STEP, h.DUE)]
    for stop in (op for op in ops if op.kind == h.CLEAN_STOP):
        for op in ops:
            if op.kind == h.RESTORE and op.code == h.OK and stop.start < op.start < stop.end:
                last = max((offer for offer in offers if offer.start < op.start), key=lambda op: op.start)
                report.expect(Promise.CLEAN_STOP, op.value == last.value, "steps were lost", op, last)


def check_work_lost(ops: list[Op], faults: list[Fault], report: Report) -> None:
    """The bound assumes quick saves, so only steps since the last fault count."""
    offers = h.grouped((op for op in ops if op.kind in (h.STEP, h.DUE) and op.key == 0),
                       lambda op: op.process)
    restores = sorted((op for op in ops if op.kind == h.RESTORE and op.code == h.OK and op.key == 0),
                      key=lambda op: op.start)
    rewinds = [op.start for op in ops if op.kind == h.FROM_ARCHIVE]
    for before, op in pairwise(restores):
        if before.process in offers and not any(before.start < start < op.start for start in rewinds):
            undone = [offer.start for offer in offers[before.process] if offer.value > op.value
                      and not any(fault.start < offer.start < fault.end for fault in faults)]
            calms = h.grouped(undone, lambda start: sum(fault.start < start for fault in faults)).values()
            lost = max((max(calm) - min(calm) for calm in calms), default=0) / h.SECOND
            report.expect(Promise.MAX_LOST, lost <= MAX_LOST_SECONDS, f"{lost:.1f} s were undone", op)


def check_steps(ops: list[Op], faults: list[Fault], report: Report) -> None:
    if any(op.kind in (h.STEP, h.DUE) for op in ops):
        check_choices(ops, report)
        check_glances(ops, report)
        check_clean_stops(ops, report)
        if faults:
            check_work_lost(ops, faults, report)
