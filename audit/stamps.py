"""Checks of the jobs whose cells hold stamps: the attempt, the step and the tick (see cells.h).

Within an era a cell's stamps only rise. So each access proves that the cell has reached some level, and the
contract says whom that binds, and from when. A read below a level that binds it is a violation.
"""

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from enum import Enum
from heapq import heappop, heappush
from itertools import count

import history as h
from history import Op
from report import Promise, Report
from safety import Span, clashes

FINAL_TICK = 255
INSPECTIONS = (h.INSPECT_BY_CALL, h.INSPECT_BY_LOAD)
LOADS = (h.LOAD, h.INSPECT_BY_LOAD)
READS = (*LOADS, h.READ, h.INSPECT_BY_CALL, h.ADD, h.SWAP, h.WAIT)  # These atomics change nothing.
STORES = (h.STORE, h.WRITE)
ACKNOWLEDGING = (*h.SAVING, h.CHECKPOINT, h.DETACH, h.FINISHED, h.LEFT_ALONE)
Level = tuple[int, int]  # An era's index, and a stamp.


class Scope(Enum):
    EVERYBODY = 0
    IN_HINDSIGHT = 1  # Everybody too, but only a later event tells that the store was not lost.


Bound = Scope | tuple[int, int | None]  # Or an attempt's ranks, on one node or on all.


@dataclass(slots=True)
class Proof:
    level: Level
    promise: Promise
    evidence: tuple[Op, ...]


def attempt_of(stamp: int) -> int:
    return stamp >> 48


@dataclass
class Era:
    """The block from one restore to the next."""

    attempt: int | None  # Whose stores it has. None after a restore by `fdsm dump` or a launcher.
    begun: float
    done: float  # From then on, nothing of an earlier era may be read.
    step: int | None  # That was restored. None if the restore was cut short, or is a launcher's.
    base: int | None = None  # The stamp of that checkpoint.

    def has(self, stamp: int) -> bool:
        if stamp and attempt_of(stamp) == self.attempt:
            return True
        return stamp == self.base if self.step is not None else stamp == 0 or stamp & 255 == FINAL_TICK


class OnlyEra(Era):
    """Of jobs that never restore. Each run has higher stamps than the last."""

    def has(self, stamp: int) -> bool:
        return True


def eras_of(ops: list[Op]) -> list[Era]:
    if any(op.kind == h.NO_RESTORE for op in ops):
        return [OnlyEra(None, -math.inf, -math.inf, 0)]
    eras = [Era(None, -math.inf, -math.inf, 0, 0)]
    restores = h.grouped((op for op in ops if op.kind == h.RESTORE), lambda op: op.process)
    for attempt, calls in restores.items():
        done = min((op for op in calls if op.code == h.OK), key=lambda op: op.end, default=None)
        eras.append(Era(attempt, min(op.start for op in calls), done.end if done else math.inf,
                        done.value if done else None))
    eras += [Era(None, op.start, op.end, op.value) for op in ops if op.kind == h.LONE_RESTORE]
    # A launcher puts the checkpoint back before it starts a run on an unfinished job.
    eras += [Era(None, op.start, math.inf, None) for op in ops if op.kind == h.NEW_RUN]
    eras.sort(key=lambda era: era.begun)
    takers = h.grouped((op for op in ops if op.kind in h.CHECKPOINTS), lambda op: op.value)
    for era in eras:
        # Of the attempts that took a checkpoint of that step, a restore has erased all but the last.
        taker = max((op.process for op in takers.get(era.step or 0, []) if op.start < era.begun), default=0)
        era.base = taker << 48 | era.step << 8 | FINAL_TICK if era.step else 0
    return eras


def acknowledgements(ops: list[Op]) -> Iterator[tuple[Op, Op]]:
    """Each load, store and write of a rank that is covered, with the first call that covered it."""
    stores = [op for op in ops if op.kind == h.STORE]
    # Each of these saves all that the last attempt before it has stored.
    endings = h.grouped((op for op in ops if op.kind in (h.FINISHED, h.LEFT_ALONE)),
                        lambda op: max(store.process for store in stores if store.start < op.start))
    of_ranks = (op for op in ops if op.process and op.code == h.OK)
    # A rank's history is in program order.
    for (attempt, _), calls in h.grouped(of_ranks, lambda op: (op.process, op.source)).items():
        accesses: list[Op] = []
        started = 0  # How many of them came before an overlapped checkpoint.
        for op in [*calls, *endings.get(attempt, [])]:
            if op.kind in (h.LOAD, *STORES):
                accesses.append(op)
            if op.kind in (*ACKNOWLEDGING, h.CHECKPOINT_START, h.CHECKPOINT_WAIT):
                covered = len(accesses) if op.kind in ACKNOWLEDGING else started
                yield from ((access, op) for access in accesses[:covered])
                del accesses[:covered]
                started = len(accesses) if op.kind == h.CHECKPOINT_START else 0


class Stamps:
    def __init__(self, ops: list[Op], report: Report) -> None:
        self.ops, self.report, self.eras = ops, report, eras_of(ops)
        self.stores = {(op.key, op.value): op for op in ops if op.kind in STORES}
        self.lends = not any(op.kind in (h.NO_LENDING, h.NO_RESTORE) for op in ops)
        self.covering = dict(acknowledgements(ops))
        self.restoring = {(op.process, op.source): op.start for op in ops if op.kind == h.RESTORE}
        self.era_of = {era.attempt: index for index, era in enumerate(self.eras)}
        self.beginnings = [era.begun for era in self.eras]
        self.sure = [min(era.done for era in self.eras[index:]) for index in range(len(self.eras))]
        self.taken_back: Counter[bool] = Counter()  # By whether another node had loaded the store.

    def check(self) -> None:
        accesses = (op for op in self.ops if op.kind in (*READS, *STORES) and op.code == h.OK)
        for its in h.grouped(accesses, lambda op: op.key).values():
            self.check_cell(sorted(its, key=lambda op: op.start))
        self.check_refusals()
        self.check_locks()
        self.report.notes.append(f"{sum(self.taken_back.values()):,} unsaved stores were seen to be lost, "
                                 f"{self.taken_back[True]:,} of them after a load on another node")

    def borrows(self, op: Op) -> bool:
        """Until its restore a rank is an outsider."""
        return self.lends and op.start > self.restoring.get((op.process, op.source), math.inf)

    def companions(self, op: Op) -> Bound:
        """The ranks that are lost with a store which this rank has made or loaded."""
        return op.process, None if self.lends else op.node

    def saving_promise(self, read: Op) -> Promise | None:
        """The promise by which this read gives only saved bytes."""
        if read.kind not in LOADS:
            return Promise.CALLS_STAY
        if self.lends:
            return None if self.borrows(read) else Promise.OUTSIDERS_STAY
        store = self.stores.get((read.key, read.value))
        return Promise.UNLENT if store and store.node != read.node else None

    def proofs(self, op: Op, level: Level, saved: dict[int, Op]) -> Iterator[tuple[float, Bound, Proof]]:
        """From when an access binds whom."""
        call = self.covering.get(op)
        if op.kind in STORES:
            if call:
                yield call.end, Scope.EVERYBODY, Proof(level, Promise.STORES_COVERED, (op, call))
            if later := call or saved.get(op.value):
                yield op.end, Scope.IN_HINDSIGHT, Proof(level, Promise.FRESH, (op, later))
        elif promise := self.saving_promise(op):
            yield op.end, Scope.EVERYBODY, Proof(level, promise, (op,))
            return
        elif call and self.lends:
            yield call.end, Scope.EVERYBODY, Proof(level, Promise.LOADS_COVERED, (op, call))
        if op.process:
            yield op.end, self.companions(op), Proof(level, Promise.ONE_DOMAIN, (op,))

    def levels(self, read: Op) -> list[Level]:
        """What a read may have found, in the order of the eras."""
        first, end = bisect_left(self.sure, read.start) - 1, bisect_left(self.beginnings, read.end)
        store = self.stores.get((read.key, read.value))
        if read.value and not (store and store.start < read.end):
            self.report.violate(Promise.FRESH, "not yet written", read)
            return []
        levels = [(index, read.value) for index in range(first, end) if self.eras[index].has(read.value)]
        self.report.expect(Promise.UNDONE, bool(levels), "it is not of", self.eras[first], read)
        return levels

    def judge(self, read: Op, floors: dict[Bound, Proof]) -> Level | None:
        """Puts the read in the earliest era that can explain it, which leaves the most room for the next."""
        if read.kind == h.WAIT:  # It tells only a lower limit.
            return bisect_left(self.sure, read.start) - 1, read.value
        levels = self.levels(read)
        for bound in (Scope.EVERYBODY, self.companions(read), Scope.IN_HINDSIGHT):
            if levels and (floor := floors.get(bound)) and levels[0] < floor.level:
                levels = [level for level in levels if level >= floor.level]
                if not levels:
                    self.report.violate(floor.promise, "a cell went back", read, "after", *floor.evidence)
        return levels[0] if levels else None

    def check_cell(self, ops: list[Op]) -> None:
        saved = {op.value: op for op in ops if op.kind in READS and op.kind != h.WAIT
                 and (self.saving_promise(op) or (self.lends and op in self.covering))}
        floors: dict[Bound, Proof] = {}
        coming: list[tuple[float, int, Bound, Proof]] = []
        order, placed = count(), []
        for op in ops:
            while coming and coming[0][0] < op.start:
                _, _, bound, proof = heappop(coming)
                if bound not in floors or proof.level > floors[bound].level:
                    floors[bound] = proof
            is_store = op.kind in STORES
            level = (self.era_of.get(op.process, 0), op.value) if is_store else self.judge(op, floors)
            if level:
                placed.append((op, level))
                for time, bound, proof in self.proofs(op, level, saved):
                    self.report.operations[proof.promise] += 1
                    heappush(coming, (time, next(order), bound, proof))
        self.count_losses(placed)

    def count_losses(self, placed: list[tuple[Op, Level]]) -> None:
        """No verdict rests on it. It shows that the faults have taken back what they may."""
        last: tuple[Op, Level] | None = None
        travelled = False
        for op, level in placed:
            if op.kind in STORES:
                last, travelled = (op, level), False
            elif last and op.kind != h.WAIT and last[0].end < op.start and level[0] == last[1][0]:
                travelled |= level == last[1] and op.node != last[0].node
                if level < last[1]:
                    self.taken_back[travelled] += 1
                    last = None

    def check_refusals(self) -> None:
        """Inspections take place in a healthy cluster. Other reads may time out, or lose their node."""
        for op in self.ops:
            if op.kind == h.MEDDLING:
                self.report.expect(Promise.UNFINISHED, op.code == h.INVALID, "allowed before a restore", op)
            elif op.kind == h.STRAYING:
                self.report.expect(Promise.FAMILY, op.code == h.INVALID, "it was not refused", op)
            elif op.kind in INSPECTIONS or (op.kind in READS and op.code == h.INVALID):
                self.report.expect(Promise.SERVED, op.code == h.OK, "it is refused", op)

    def check_locks(self) -> None:
        """A restore frees the lock, so each attempt is judged by itself."""
        calls = [op for op in self.ops if op.kind in (h.LOCK, h.UNLOCK)]
        for attempt in h.grouped(calls, lambda op: op.process).values():
            spans = [Span(lock, lock.end, unlock) for its in h.grouped(attempt, lambda op: op.source).values()
                     for lock, unlock in zip(its, its[1:]) if lock.kind == h.LOCK and unlock.code == h.OK]
            self.report.operations[Promise.JOB_LOCKS] += len(spans)
            for one, other in clashes(spans):
                self.report.violate(Promise.JOB_LOCKS, "two holders", one.first, one.last, other.first)
