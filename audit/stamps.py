"""Checks of the racing job, whose cells hold stamps: the attempt, the step and the tick (see race.h)."""

import math
from bisect import bisect_left
from dataclasses import dataclass, replace
from heapq import heappop, heappush
from operator import itemgetter

import history as h
from history import Op
from report import Promise, Report
from safety import Span, clashes, highest_before

FINAL_TICK = 255
INSPECTIONS = (h.INSPECT_BY_CALL, h.INSPECT_BY_LOAD)
LOADS = (h.LOAD, h.INSPECT_BY_LOAD)
Level = tuple[int, int]  # An era's index, and a moment in it.


def attempt_of(stamp: int) -> int:
    return stamp >> 48


def moment_of(stamp: int) -> int:
    return stamp & (2**48 - 1)


@dataclass
class Era:
    """The block from one restore to the next. Within it, a cell's stamps only rise."""

    attempt: int | None  # Whose stores it has. None after a restore by `fdsm dump`.
    begun: float
    done: float  # From then on, nothing of an earlier era may be read.
    step: int | None  # That was restored. None if the restore was cut short.
    base: int | None = None  # The stamp of that checkpoint.

    def has(self, stamp: int) -> bool:
        if stamp and attempt_of(stamp) == self.attempt:
            return True
        return stamp == self.base if self.step is not None else stamp == 0 or stamp & 255 == FINAL_TICK


def eras_of(ops: list[Op]) -> list[Era]:
    eras = [Era(None, -math.inf, -math.inf, 0, 0)]
    restores = h.grouped((op for op in ops if op.kind == h.RESTORE), lambda op: op.process)
    for attempt, calls in restores.items():
        done = min((op for op in calls if op.code == h.OK), key=lambda op: op.end, default=None)
        eras.append(Era(attempt, min(op.start for op in calls), done.end if done else math.inf,
                        done.value if done else None))
    eras += [Era(None, op.start, op.end, op.value) for op in ops if op.kind == h.LONE_RESTORE]
    eras.sort(key=lambda era: era.begun)
    takers = h.grouped((op for op in ops if op.kind in h.CHECKPOINTS), lambda op: op.value)
    for era in eras:
        # Of the attempts that took a checkpoint of that step, a restore has erased all but the last.
        taker = max((op.process for op in takers.get(era.step or 0, []) if op.start < era.begun), default=0)
        era.base = taker << 48 | era.step << 8 | FINAL_TICK if era.step else 0
    return eras


def acknowledgements(ops: list[Op]) -> list[Op]:
    """A copy of each store and write that is saved, with the time by which it was."""
    restores = [op for op in ops if op.kind == h.RESTORE]
    # Each of these saves all that the last attempt before it has stored.
    endings = h.grouped((op for op in ops if op.kind in (h.FINISHED, h.LEFT_ALONE)),
                        lambda op: max(call.process for call in restores if call.start < op.start))
    saved = []
    of_ranks = (op for op in ops if op.kind in (h.STORE, h.WRITE, h.SYNC) and op.code == h.OK)
    # A rank's history is in program order.
    for (attempt, _), calls in h.grouped(of_ranks, lambda op: (op.process, op.source)).items():
        latest: dict[int, Op] = {}
        for op in [*calls, *endings.get(attempt, [])]:
            if op.kind in (h.STORE, h.WRITE):
                latest[op.key] = op
            if op.kind != h.STORE:
                saved += [replace(store, end=op.end) for store in latest.values()]
                latest = {}
    return saved


class Stamps:
    def __init__(self, ops: list[Op], report: Report) -> None:
        self.ops, self.report, self.eras = ops, report, eras_of(ops)
        self.stores = {(op.key, op.value): op for op in ops if op.kind in (h.STORE, h.WRITE)}
        self.lends = not any(op.kind == h.NO_LENDING for op in ops)
        self.beginnings = [era.begun for era in self.eras]
        self.sure = [min(era.done for era in self.eras[index:]) for index in range(len(self.eras))]

    def check(self) -> None:
        reads = (op for op in self.ops if op.kind in (h.READ, h.LOAD, *INSPECTIONS) and op.code == h.OK)
        saved = h.grouped(acknowledgements(self.ops), lambda op: op.key)
        for cell, its in h.grouped(reads, lambda op: op.key).items():
            self.check_cell(sorted(its, key=lambda op: op.start), saved.get(cell, []))
        self.check_failures()
        self.check_locks()

    def bound_by(self, read: Op) -> int | None:
        """The attempt whose ranks must read nothing older afterwards, 0 for everybody, or None for nobody."""
        store = self.stores.get((read.key, read.value))
        if read.kind not in LOADS or store is None:
            return 0
        if self.lends:
            return read.process
        return 0 if store.node != read.node else None  # That store may be lost with the node.

    def check_cell(self, reads: list[Op], saved: list[Op]) -> None:
        """Puts each read in the earliest era that can explain it, which leaves the most room for the next."""
        saved_by = highest_before(saved, lambda op: op.value)
        floors: dict[int, tuple[Level, Op | None]] = {}  # By the attempt that each binds, or 0 for all.
        nothing: tuple[Level, Op | None] = ((0, 0), None)
        under_way: list[tuple[float, int, Level]] = []
        for number, read in enumerate(reads):
            while under_way and under_way[0][0] < read.start:
                _, earlier, level = heappop(under_way)
                bound = self.bound_by(reads[earlier])
                if bound is not None and level > floors.get(bound, nothing)[0]:
                    floors[bound] = level, reads[earlier]
            floor, witness = max(floors.get(0, nothing), floors.get(read.process, nothing), key=itemgetter(0))
            promise = Promise.RANKS_FORWARD if read.process else Promise.OUTSIDERS_FORWARD
            store = self.stores.get((read.key, read.value))
            if read.value and not (store and store.start < read.end):
                self.report.expect(promise, False, "not yet written", read)
                continue
            first, end = bisect_left(self.sure, read.start) - 1, bisect_left(self.beginnings, read.end)
            levels = [(index, moment_of(read.value)) for index in range(first, end)
                      if self.eras[index].has(read.value)]
            if not levels:
                self.report.expect(Promise.UNDONE, False, "it is not of", self.eras[first], read)
                continue
            self.report.operations[Promise.UNDONE] += 1
            levels = [level for level in levels if level >= floor]
            self.report.expect(promise, bool(levels), "a cell went back", read, "after", witness)
            if levels and (write := saved_by(read.start)):
                levels = [(index, moment) for index, moment in levels if moment >= moment_of(write.value)
                          or self.eras[index].attempt != attempt_of(write.value)]
                self.report.expect(Promise.KEPT if read.kind in INSPECTIONS else Promise.STORES_IN_JOB,
                                   bool(levels), "it lacks what was acknowledged", read, write)
            if levels:
                heappush(under_way, (read.end, number, levels[0]))

    def check_failures(self) -> None:
        """Inspections take place in a healthy cluster with no job."""
        for op in self.ops:
            if op.kind == h.MEDDLING:
                self.report.expect(Promise.UNFINISHED, op.code == h.INVALID, "allowed before a restore", op)
            elif op.kind in INSPECTIONS:
                self.report.expect(Promise.SERVED, op.code == h.OK, "it is refused", op)

    def check_locks(self) -> None:
        """A restore frees the lock, so each attempt is judged by itself."""
        calls = (op for op in self.ops if op.kind in (h.LOCK, h.UNLOCK))
        for attempt in h.grouped(calls, lambda op: op.process).values():
            spans = [Span(lock, lock.end, unlock) for its in h.grouped(attempt, lambda op: op.source).values()
                     for lock, unlock in zip(its[::2], its[1::2]) if unlock.code == h.OK]
            self.report.operations[Promise.JOB_LOCKS] += len(spans)
            for one, other in clashes(spans):
                self.report.violate(Promise.JOB_LOCKS, "two holders", one.first, one.last, other.first)
