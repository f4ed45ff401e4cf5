"""Reads the recorder's files (see history.h) and the list of faults."""

import errno
import json
import math
import os
import struct
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Sequence
from dataclasses import dataclass
from enum import IntEnum
from pathlib import Path
from typing import TypeVar

Key = TypeVar("Key", bound=Hashable)
Item = TypeVar("Item")

LAYOUT = struct.Struct("<QQIIHHHBB")
FIRST_WORD, FIRST_GUARDED, FIRST_COUNTER, WORDS_A_PAGE = 1024, 2048, 2080, 8
GARBAGE = 2**64 - 1
SECOND = 1_000_000
OK, INVALID, UNAVAILABLE, UNKNOWN, FENCED, HOLDER_DIED, NO_ANSWER = 0, 1, 2, 3, 4, 5, 255
IN_DOUBT = (UNKNOWN, NO_ANSWER)

(READ, LOAD, WRITE, STORE, ADD, SWAP, PROCESSOR_ADD, SYNC, LOCK, UNLOCK, QUIT, ENDED, SWEEP, BARRIER,
 CHECKPOINT, RESTORE, STATE, INTRUSION, ROUND, IMAGE, INHERITED, ESCAPE, CHECKPOINT_START, CHECKPOINT_WAIT,
 SURVEY, INSPECT_BY_CALL, INSPECT_BY_LOAD, MEDDLING, COLLECTIVE, HALO, RECUT, NAMED, REPEATED, PEEK,
 DETACH, WAIT, STRAYING, UNRELEASED, STEP, DUE, CHOSEN, DECLARE, VARIABLES, KEPT_FILE, STRIPS, GLANCE,
 # The rest are what the audit itself did or saw.
 LONE_RESTORE, NEW_RUN, NO_LENDING, NO_RESTORE, FINISHED, LEFT_ALONE, CLEAN_STOP, FROM_ARCHIVE) = range(1, 55)
Kind = IntEnum("Kind", "read load write store add swap processor_add sync lock unlock quit ended sweep "
                       "barrier checkpoint restore state intrusion round image inherited escape "
                       "checkpoint_start checkpoint_wait survey inspect_by_call inspect_by_load meddling "
                       "collective halo recut named repeated peek detach wait straying unreleased "
                       "step due chosen declare variables kept_file strips glance "
                       "lone_restore new_run no_lending no_restore finished left_alone "
                       "clean_stop from_archive")
CHECKPOINTS = (CHECKPOINT, CHECKPOINT_START)
READS = (READ, LOAD, SWEEP)
SAVING = (WRITE, ADD, SWAP, SYNC, UNLOCK)


@dataclass(slots=True, eq=False)
class Op:
    """One call or access. It surely took place between `start` and `end`, on any machine's clock."""

    kind: int
    key: int
    value: int
    start: float
    end: float
    node: int = 0
    process: int = 0
    code: int = OK
    extra: int = 0
    source: str = ""  # The name of its history.
    acknowledged: bool = False  # A later call of its process saved it.

    def __str__(self) -> str:
        return (f"{Kind(self.kind).name}(key {self.key}, value {self.value:#x}, code {self.code}) by process "
                f"{self.node}/{self.process} in [{self.start / SECOND:.6f}, {self.end / SECOND:.6f}]")


@dataclass
class Fault:
    """Lasts from its injection until the cluster is healthy again."""

    kind: str
    nodes: list[int]
    start: float
    end: float
    beside: Sequence[int] = ()  # Other nodes that were killed or paused with the victims' launchers.


def before_last_hole(path: Path) -> bytes:
    """A history is mostly one hole, and a large job leaves a thousand of them."""
    with path.open("rb") as file:
        end = 0
        try:
            while True:
                end = os.lseek(file.fileno(), os.lseek(file.fileno(), end, os.SEEK_DATA), os.SEEK_HOLE)
        except OSError as error:
            if error.errno != errno.ENXIO:
                raise
        return os.pread(file.fileno(), end, 0)


def read_history(path: Path, skew_us: float) -> list[Op]:
    used = before_last_hole(path).rstrip(b"\0")
    used, source = used + bytes(-len(used) % LAYOUT.size), path.name
    return [
        Op(kind, key, value, start, math.inf if code == NO_ANSWER else start + wait + 1 + skew_us, node,
           process, code, extra, source)
        for start, value, wait, extra, process, key, node, kind, code in LAYOUT.iter_unpack(used)
        if kind
    ]


def read_faults(path: Path) -> list[Fault]:
    return [Fault(**json.loads(line)) for line in path.read_text().splitlines()]


def grouped(items: Iterable[Item], key: Callable[[Item], Key]) -> dict[Key, list[Item]]:
    groups = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


def by_process(ops: Iterable[Op]) -> list[list[Op]]:
    """Each process of the mixed load has one thread, so its records are in program order."""
    return list(grouped((op for op in ops if op.process), lambda op: (op.node, op.process)).values())
