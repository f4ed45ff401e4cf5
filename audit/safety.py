"""Checks of the mixed load that hold however slow the machines are."""

import math
import signal
from bisect import bisect_left
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import accumulate

import history as h
from history import Fault, Op
from report import Promise, Report

SWEEP_AFTER = {"stop-all": Promise.POWER_CUT, "corrupt": Promise.CORRUPT, "fill": Promise.CORRUPT,
               "retire": Promise.HOSTS, "forget": Promise.FORGET, "upgrade": Promise.UPGRADE}
ISOLATING = ("pause-host", "pause-node", "cut", "cut-three", "split", "deafen", "kill-node",
             "kill-under-pause", "kill-and-copy", "kill-twice", "starve", "starve-and-cut", "fray")


@dataclass
class Span:
    """A value was current, or a lock was held, at some time up to `since` and at some time from `until`."""

    first: Op
    since: float
    last: Op

    @property
    def until(self) -> float:
        return self.last.start


def longer(one: Span, other: Span) -> Span:
    return one if one.until >= other.until else other


def clashes(spans: list[Span]) -> Iterator[tuple[Span, Span]]:
    """Pairs of which neither can come first. For unique values, this decides linearizability
    (Gibbons and Korach, Testing Shared Memories, 1997)."""
    spans = sorted(spans, key=lambda span: span.since)
    times = [span.since for span in spans]
    longest = list(accumulate(spans, longer))
    for index, span in enumerate(spans):
        earlier = min(index, bisect_left(times, span.until))
        if earlier and longest[earlier - 1].until > span.since:
            yield longest[earlier - 1], span


def highest_before(ops: list[Op], level: Callable[[Op], int]) -> Callable[[float], Op | None]:
    """Gives a function that finds the highest of the operations that had ended by some time."""
    ops = sorted(ops, key=lambda op: op.end)
    ends = [op.end for op in ops]
    best = [None, *accumulate(ops, lambda a, b: a if level(a) >= level(b) else b)]
    return lambda time: best[bisect_left(ends, time)]


class Safety:
    def __init__(self, ops: list[Op], faults: list[Fault], complete: bool, report: Report) -> None:
        self.ops, self.faults, self.complete, self.report = ops, faults, complete, report
        self.isolations = [fault for fault in faults if fault.kind in ISOLATING]
        self.processes = h.by_process(ops)

    def check(self) -> None:
        for process in self.processes:
            self.check_process(process)
        data = (op for op in self.ops if op.kind <= h.PROCESSOR_ADD or op.kind == h.SWEEP)
        for key, ops in h.grouped(data, lambda op: op.key).items():
            if key < h.FIRST_COUNTER:
                self.check_register(ops)
            else:
                self.check_counter(ops)
        self.check_locks()
        for op in self.ops:
            if op.kind == h.INHERITED and op.code != h.NO_ANSWER:
                self.report.expect(Promise.FORK, op.code == h.INVALID, "it was not refused", op)
            elif op.kind == h.ESCAPE and op.code != h.NO_ANSWER:
                self.report.expect(Promise.ESCAPES, op.value == op.extra, f"errno is not {op.extra}", op)

    def promise_of(self, read: Op) -> Promise:
        """Every wrong read breaks linearizability. This names the promise that was most at stake."""
        if read.kind == h.SWEEP:
            earlier = [fault for fault in self.faults if fault.end < read.start]
            last = next((fault.kind for fault in reversed(earlier) if fault.kind != "snapshot"), "")
            return SWEEP_AFTER.get(last, Promise.SAVED)
        for fault in self.isolations:
            if fault.start < read.end and read.start < fault.end and read.node in fault.nodes:
                return Promise.NEVER_STALE
        return Promise.LINEARIZABLE

    def check_process(self, ops: list[Op]) -> None:
        saved = False
        for op in reversed(ops):
            op.acknowledged = saved
            saved = saved or (op.kind in h.SAVING and op.code == h.OK)
        fenced = None
        for op in ops:
            if op.kind == h.ENDED:
                self.report.expect(Promise.CRASHES, op.value in (0, signal.SIGKILL), "bad wait status", op)
            elif fenced:
                self.report.expect(Promise.FENCED, op.code != h.OK, "accepted after FDSM_FENCED", fenced, op)
            elif op.code == h.FENCED:
                fenced = op

    def check_register(self, ops: list[Op]) -> None:
        writes = {op.value: op for op in ops if op.kind in (h.WRITE, h.STORE)}
        writes[0] = Op(h.WRITE, ops[0].key, 0, -math.inf, -math.inf)
        reads = h.grouped((op for op in ops if op.kind in h.READS and op.code == h.OK), lambda op: op.value)
        for value, seen in reads.items():
            self.report.operations.update(map(self.promise_of, seen))
            if value not in writes and not self.complete and value != h.GARBAGE:
                writes[value] = Op(h.WRITE, ops[0].key, value, -math.inf, math.inf, code=h.NO_ANSWER)
            if value not in writes:
                self.report.violate(self.promise_of(seen[0]), "torn, or never written", seen[0])
        spans = [span for value, op in writes.items() if (span := self.span_of(op, reads.get(value, [])))]
        blamed = set()
        for old, new in clashes(spans):
            if old.last not in blamed:
                blamed.add(old.last)
                lost_store = old.last.kind == h.SWEEP and new.first.kind == h.STORE
                self.report.violate(Promise.STORES if lost_store else self.promise_of(old.last), "stale read",
                                    old.last, "it read", old.first, "which was replaced by", new.first)

    def span_of(self, write: Op, reads: list[Op]) -> Span | None:
        if write.code != h.OK and write.code not in h.IN_DOUBT:
            self.report.expect(Promise.REFUSED, not reads, "a refused write was read", write, *reads[:1])
            return None
        sure = write.code == h.OK and (write.kind == h.WRITE or write.acknowledged)
        if write.kind == h.STORE and not sure and all(read.node == write.node for read in reads):
            return None  # No other node saw it, so it may be lost.
        if write.value:
            self.report.operations[Promise.STORES if write.kind == h.STORE else Promise.LINEARIZABLE] += 1
        since = min([write.end if sure else math.inf, *(read.end for read in reads)])
        if since < write.start:
            self.report.violate(Promise.LINEARIZABLE, "read before it was written", write)
            return None
        return Span(write, since, max([write, *reads], key=lambda op: op.start))

    def check_counter(self, ops: list[Op]) -> None:
        """Every atomic adds one, and returns what it found."""
        def adds(op: Op) -> bool:
            return op.kind not in h.READS and (op.kind != h.SWAP or op.value == op.extra)

        def level(op: Op) -> int:
            return op.value + adds(op)

        answered = [op for op in ops if op.code == h.OK]
        unsaved = {op for op in ops if op.kind == h.PROCESSOR_ADD and not op.acknowledged}
        doubts = sorted(op.start for op in ops
                        if op in unsaved or (op.kind not in h.READS and op.code in h.IN_DOUBT))
        applied = h.grouped((op for op in answered if adds(op) and op not in unsaved), lambda op: op.value)
        for same in applied.values():
            self.report.expect(Promise.ONCE, len(same) == 1, "two atomics found the same value", *same)

        fragile = {(op.node, op.value + 1 if op.code == h.OK else None) for op in unsaved}
        lasting = [op for op in answered if op not in unsaved
                   and (adds(op) or fragile.isdisjoint([(op.node, op.value), (op.node, None)]))]
        proof_at, values = highest_before(lasting, level), sorted(applied)
        for op in answered:
            proof = proof_at(op.start)
            self.report.expect(self.promise_of(op), not proof or op.value >= level(proof),
                               "a counter went back", proof, op)
        for op in answered if self.complete else []:
            if op.value - bisect_left(values, op.value) > bisect_left(doubts, op.end):
                self.report.violate(Promise.ONCE, "a counter is above the adds that can have applied", op)
                break

    def holds(self, ops: list[Op]) -> Iterator[list[Op]]:
        """What a process did from each granted lock up to its unlock, or its end."""
        hold: list[Op] = []
        for op in ops:
            if op.kind == h.LOCK and op.code in (h.OK, h.HOLDER_DIED):
                hold = [op]
            elif hold and op.kind != h.ENDED:
                hold.append(op)
                if op.kind == h.UNLOCK:
                    yield hold
                    hold = []
        if hold:
            yield hold

    def check_locks(self) -> None:
        holds = {hold[0]: hold for process in self.processes for hold in self.holds(process)}
        writes = {op.value: op for op in self.ops
                  if op.kind in (h.WRITE, h.STORE) and op.key >= h.FIRST_GUARDED}
        for calls in h.grouped((op for op in self.ops if op.kind == h.LOCK), lambda op: op.key).values():
            mine = [holds[call] for call in calls if call in holds]
            spans = []
            for hold in mine:
                # A process that lost its lock has nothing accepted, and makes no access.
                proofs = [i for i, op in enumerate(hold) if op.code == h.OK and op.kind in
                          (h.LOAD, h.STORE, h.WRITE, h.UNLOCK)]
                sure = hold[:max(proofs, default=0) + 1]
                spans.append(Span(hold[0], hold[0].end, sure[-1]))
                self.check_guarded(sure, writes)
            self.report.operations[Promise.LOCKS] += len(spans)
            for one, other in clashes(spans):
                self.report.violate(Promise.LOCKS, "two holders", one.first, one.last, other.first)
            self.check_deaths(calls, mine)

    def check_guarded(self, hold: list[Op], writes: dict[int, Op]) -> None:
        """Only a write that was reported as unknown may land during another process's hold."""
        accesses = [op for op in hold if op.kind <= h.STORE and op.code == h.OK]
        for before, after in zip(accesses, accesses[1:]):
            if after.kind in h.READS:
                writer = writes.get(after.value)
                excused = writer is None or writer.code == h.UNKNOWN
                self.report.expect(Promise.FENCED, after.value == before.value or excused,
                                   "a guarded word changed under its lock", hold[0], before, after, writer)

    def check_deaths(self, calls: list[Op], holds: list[list[Op]]) -> None:
        grants = [hold[0] for hold in holds]
        told = [grant for grant in grants if grant.code == h.HOLDER_DIED]
        for dead in (hold[0] for hold in holds if hold[-1].kind != h.UNLOCK):
            later = min((op for op in grants if op.start > dead.end), key=lambda op: op.end, default=None)
            if later and self.complete:
                heard = any(op is not dead and op.end > dead.start and op.start < later.end for op in told)
                self.report.expect(Promise.HOLDER_DIED, heard, "no one was told", dead, later)
        clean = sum(hold[-1].kind == h.UNLOCK and hold[-1].code == h.OK for hold in holds)
        if self.complete and len(told) > len(calls) - clean:
            self.report.violate(Promise.HOLDER_DIED, "more deaths were reported than can have happened")
