"""Checks of the job that checkpoints and restores. A record's key is its rank."""

import math
from bisect import bisect
from collections.abc import Callable
from dataclasses import replace

import history as h
from history import Fault, Op
from report import Promise, Report
from safety import highest_before
from stamps import Stamps
from steps import check_steps, restores_from_memory, saved_by_steps

# See aftermath.py.
FAILING = ("fail-abandoned", "fail-by-exit", "fail-in-the-dark", "fail-by-restarts", "fail-unrestored",
           "fail-apart", "fail-early")
MOVING = ("resize", "reload", "solo", "join")  # See moves.py.
STOPPING = ("stop-by-command", "stop-by-signal")
ERRANDS = (*STOPPING, "drain", "branch", "lose-disks")  # See errands.py.
# After these a job may have been given up, or closed by the last release.
OPENING = ("upgrade", *FAILING, *MOVING)
# These end every launcher. A job is then resumed.
ENDING = ("stop-all", "abandon", "forget", "lose-disks", *STOPPING, *OPENING)
SPARING = ("kill-spares", "wipe-spares", "cut-spares")  # They strike only hosts that have no rank.
SETTLING = 2 * h.SECOND  # No fault follows another this soon.
COMPARED = {h.SURVEY: Promise.RESTORE, h.COLLECTIVE: Promise.COLLECTIVES, h.HALO: Promise.TILES,
            h.RECUT: Promise.RECUT, h.NAMED: Promise.NAMED, h.REPEATED: Promise.REPEATED,
            h.UNRELEASED: Promise.UNRELEASED, h.VARIABLES: Promise.VARIABLES,
            h.KEPT_FILE: Promise.KEPT_FILES, h.STRIPS: Promise.STRIPS}
DYING = h.SECOND / 2  # The ranks are dead by then, and their hosts stay down for longer.


def is_of_rank(op: Op) -> bool:
    return op.process != 0 and op.kind not in (h.INTRUSION, h.IMAGE)


def lifetimes(ops: list[Op], faults: list[Fault]) -> list[tuple[float, float]]:
    """The times in which a job that restores was surely unfinished: from the return of its first restore
    until it failed for good or last restored, or else until a rank was last at work."""
    restores = [op for op in ops if op.kind == h.RESTORE and op.code == h.OK]
    last_seen = max(op.start for op in ops if is_of_rank(op))
    kills = [fault.start for fault in faults if fault.kind in OPENING]
    meddlings = [op.start for op in ops if op.kind == h.MEDDLING]
    times = []
    for killed, ended in zip([-math.inf, *kills], [*kills, last_seen]):
        # A job that is using up its restarts goes on restoring. It is gone when the meddling begins.
        gone = max([killed + DYING, *(start for start in meddlings if killed < start < ended)])
        times += [(killed, op.start) for op in restores if killed + DYING < op.start <= gone]
        times.append((min((op.end for op in restores if op.start > gone), default=math.inf), ended))
    return times


def check_intrusions(ops: list[Op], faults: list[Fault], report: Report) -> None:
    """One after a job was given up is lawful."""
    running = lifetimes(ops, faults)
    for op in ops:
        if op.kind == h.INTRUSION and any(begun < op.start and op.end < ended for begun, ended in running):
            report.expect(Promise.OUTSIDERS, op.code not in (h.OK, h.HOLDER_DIED), "it was accepted", op)


def saved_checkpoints(ops: list[Op]) -> list[Op]:
    """Each proves that the step in its value was saved by its end. Jobs that start one do so each step."""
    answered = [op for op in ops if op.code == h.OK]
    telling = {h.CHECKPOINT, h.CHECKPOINT_WAIT, h.RESTORE, h.LONE_RESTORE, h.FROM_ARCHIVE}
    if restores_from_memory(ops):
        telling.remove(h.RESTORE)
    return [*(op for op in answered if op.kind in telling), *saved_by_steps(ops),
            *(replace(op, value=op.value - 1) for op in answered if op.kind == h.CHECKPOINT_START),
            *(replace(op, value=op.extra) for op in answered if op.kind == h.IMAGE and op.value == 0)]


def last_saved(ops: list[Op]) -> Callable[[float], Op | None]:
    """The furthest checkpoint by a given time. The loss of every disk leaves only the archive's."""
    losses = sorted(op.start for op in ops if op.kind == h.FROM_ARCHIVE)
    saved = h.grouped(saved_checkpoints(ops), lambda op: bisect(losses, op.start))
    furthest = [highest_before(saved.get(age, []), lambda op: op.value) for age in range(len(losses) + 1)]
    return lambda time: furthest[bisect(losses, time)](time)


def check_rejoins(ops: list[Op], faults: list[Fault], report: Report) -> None:
    restores = [op for op in ops if op.kind == h.RESTORE]
    for fault in (fault for fault in faults if fault.kind in SPARING):
        during = [op for op in restores if fault.start < op.start < fault.end + SETTLING]
        report.expect(Promise.REJOIN, not during, "the job restarted", fault, *during[:1])


def check_job(ops: list[Op], faults: list[Fault], report: Report) -> None:
    check_intrusions(ops, faults, report)
    check_rejoins(ops, faults, report)
    check_steps(ops, faults, report)
    if any(op.kind == h.STORE for op in ops):
        Stamps(ops, report).check()
    upgraded = min((fault.start + DYING for fault in faults if fault.kind == "upgrade"), default=math.inf)
    later = h.grouped((op for op in ops if op.kind == h.ROUND and op.start > upgraded), lambda op: op.key)
    openings = {min(rounds, key=lambda op: op.start) for rounds in later.values()}
    checkpoints = [op for op in ops if op.kind in (*h.CHECKPOINTS, h.CHOSEN)]
    last_kept = last_saved(ops)
    archived = {op.value for op in ops if op.kind == h.FROM_ARCHIVE}
    takers = h.grouped(checkpoints, lambda op: op.value)
    for op in ops:
        if op.kind == h.PEEK and op.code == h.OK:
            report.expect(Promise.PEEK, op.value == 0, f"{op.value} cells are another place's", op)
        if op.code == h.NO_ANSWER or not (is_of_rank(op) or op.kind == h.IMAGE):
            continue
        if op.kind == h.ROUND:
            report.expect(Promise.UPGRADE if op in openings else Promise.STENCIL, op.value == 0,
                          f"a wrong word in round {op.extra}, which its host's log names", op)
        elif op.kind == h.IMAGE:
            kept = last_kept(op.start)
            report.expect(Promise.DUMP, op.value == 0 and (not kept or op.extra >= kept.value),
                          f"it is old, or {op.value} words are not of step {op.extra}", op, kept)
        elif op.kind in COMPARED:
            report.expect(COMPARED[op.kind], op.value == 0, f"{op.value} wrong in step {op.extra}", op)
        elif op.kind == h.STATE:
            report.expect(Promise.JOB_BITS, op.value == op.extra, f"not the state of round {op.extra}", op)
        else:
            report.expect(Promise.RANK_ERRORS, op.code == h.OK, "an error that it did not ask for", op)
        if op.kind == h.RESTORE and op.code == h.OK:
            kept = last_kept(op.start)
            attempts = h.grouped((call for call in takers.get(op.value, []) if call.start < op.end),
                                 lambda call: call.process)
            possible = op.value in (0, *archived) or any(len({call.key for call in calls}) == calls[0].extra
                                                         for calls in attempts.values())
            report.expect(Promise.RESTORE, possible and (not kept or op.value >= kept.value),
                          "restored the wrong step", op, kept)

    meetings = (op for op in ops if op.kind in (h.BARRIER, *h.CHECKPOINTS))
    restores = sorted(op.start for op in ops if op.kind == h.RESTORE)
    for calls in h.grouped(meetings, lambda op: (op.kind, op.value, op.process)).values():
        for call in (op for op in calls if op.code == h.OK):
            arrived = {op.key for op in calls if op.start < call.end}
            report.expect(Promise.BARRIER, len(arrived) == call.extra, f"only {arrived} had arrived", call)
    steps = max((op.value for op in checkpoints), default=0)
    last_started = highest_before([op for op in checkpoints if op.code == h.OK], lambda op: int(op.start))
    unsaved = {op.process for op in ops if op.kind == h.RESTORE and op.code == h.OK
               and (started := last_started(op.start)) and started.value > op.value}
    report.notes.append(f"{steps} steps, {len(restores)} restores by a rank, and {len(unsaved)} attempts "
                        "that went back past a started checkpoint")
