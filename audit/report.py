"""The promises, and what was found about each."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from enum import Enum


class Promise(Enum):
    SAVED = "Saved: a write survives two hosts and their disks"
    STORES = "Stores are saved by the next sync, unlock, write or atomic"
    POWER_CUT = "A power cut of every host loses no saved write"
    CORRUPT = "A full or corrupt disk gives no wrong bytes"
    HOSTS = "Adding and retiring hosts loses nothing"
    FORGET = "Nor does forgetting two hosts that stay away after a power cut"
    UPGRADE = "What the last release stored opens whole"
    LINEARIZABLE = "Linearizable, in whole pages"
    NEVER_STALE = "Never stale on a paused or cut-off node"
    REFUSED = "A refused write never takes effect"
    ONCE = "Atomics apply exactly once"
    FENCED = "Fenced: nothing more is accepted"
    LOCKS = "Locks are never shared"
    HOLDER_DIED = "The holder after a dead one is told"
    BARRIER = "A barrier waits for all ranks"
    RESTORE = "Restore gives exactly a checkpoint, and none older than was reported saved"
    DUMP = "So does a dump, of a running job or with --restore"
    JOB_BITS = "A job has the bits of a run without failures"
    STENCIL = "A stencil loads what a serial run would: barriers, flags, locks, threads"
    RANK_ERRORS = "A rank never gets an error"
    OUTSIDERS = "Outsiders cannot write during a job"
    OUTSIDERS_STAY = "Lending: what an outsider has loaded is taken back only by a restore"
    CALLS_STAY = "Lending: so is what any call has read, a rank's too"
    STORES_COVERED = "Lending: an acknowledgement covers all that its rank had stored"
    LOADS_COVERED = "Lending: and all that it had loaded"
    ONE_DOMAIN = "Lending: no rank sees older bytes than its attempt has stored or loaded"
    FRESH = "Lending: a store that is saved in the end is read from when it was made"
    UNDONE = "Lending: after a restore, nothing is read but the checkpoint and what followed it"
    SERVED = "Lending: no page is refused, whatever has become of the job"
    JOB_LOCKS = "Lending: a job's lock is never shared"
    REJOIN = "Lending: a keeper's loss and rejoin end no attempt"
    UNLENT = "With --no-lending or no restore, a store that another node has loaded is never taken back"
    UNFINISHED = "After a failed job: others' checkpoints are refused"
    ASKED = "A stopped job goes on only when asked, and needs --resume once it is given up"
    VERDICT = "A job whose rank fails or is killed for good ends with its status, also under a wrapper"
    FAMILY = "A process that maps, and its child, cannot attach to another node"
    COLLECTIVES = "Reductions and broadcasts give every rank the documented bits"
    TILES = "A tile and its halos hold the global array's cells"
    RECUT = "Tiles of 1, 3 and 4 dimensions keep their cells on any number of ranks"
    UNRELEASED = "A new cut is refused until every rank has released the old one"
    PEEK = "An outsider gets each cell from its place, also while the array is cut anew or loaded"
    NAMED = "Plain arrays hold what stores, puts, file calls and timers' threads wrote"
    REPEATED = "A call that is made again after a timeout or an interrupt gives the same result"
    LOADED = "A load is whole and saved, or leaves the block as it was, or closed"
    JOINED = "A failure ends a job of `fdsm join` with an error, and `--continue` takes it up"
    CHOSEN = "Every rank takes the same steps for checkpoints, and `fdsm_checkpoint_due` foretells them"
    STRIPS = "Strips that ranks pass in a steady loop are those of that round and attempt"
    GLANCE = "An outsider never gets an old value of such a strip"
    VARIABLES = "Protected variables come back as they were after the checkpoint's functions"
    KEPT_FILES = "A kept file has each step's output once"
    CLEAN_STOP = "A clean stop or a drain loses no step, and a stop is archived and ends with 75"
    ARCHIVE = "A copy in an archive is exactly one checkpoint"
    UNARCHIVE = "Blank hosts go on from the newest copy, and `--from` from the one that it names"
    FORK = "A forked child cannot use its parent's handle"
    ESCAPES = "Calls that would remap or empty the block are refused, or do nothing"
    CRASHES = "No client crashes"
    BOUNDED = "Timing: a failure elsewhere costs at most 2 s, or 4 s for a lock"
    IN_TURN = "Timing: locks are served in turn"
    LOAD_ALONE = "Timing: no process is fenced by load, its own pause or a failure elsewhere"
    NEEDLESS = "Timing: a job restarts only for a fault"
    MAX_LOST = "Timing: a failure undoes at most `--max-lost` of work"
    RECOVERY = "Timing: the cluster heals, and the job ends with success"

    @property
    def is_timing(self) -> bool:
        return self.value.startswith("Timing")


@dataclass
class Report:
    operations: Counter[Promise] = field(default_factory=Counter)
    faults: Counter[Promise] = field(default_factory=Counter)
    violations: defaultdict[Promise, list[str]] = field(default_factory=lambda: defaultdict(list))
    notes: list[str] = field(default_factory=list)

    def expect(self, promise: Promise, holds: bool, complaint: str, *evidence: object) -> None:
        self.operations[promise] += 1
        if not holds:
            self.violate(promise, complaint, *evidence)

    def violate(self, promise: Promise, complaint: str, *evidence: object) -> None:
        self.violations[promise].append("; ".join([complaint, *map(str, evidence)]))

    def merge(self, name: str, other: "Report") -> None:
        self.operations += other.operations
        self.faults += other.faults
        self.notes += [f"{name}: {note}" for note in other.notes]
        for promise, found in other.violations.items():
            self.violations[promise] += [f"{name}: {text}" for text in found]

    def is_safe(self) -> bool:
        return not any(found and not promise.is_timing for promise, found in self.violations.items())

    def markdown(self, examples: int = 3) -> str:
        lines = ["| promise | operations recorded | faults injected | violations |",
                 "| --- | ---: | ---: | ---: |"]
        idle = []
        for promise in Promise:
            count, found = self.operations[promise], len(self.violations[promise])
            if count or found:
                lines.append(f"| {promise.value} | {count:,} | {self.faults[promise]} | {found} |")
            else:
                idle.append(promise.name)
        lines += ["", *(f"- {note}" for note in self.notes)]
        lines += [f"- **Not exercised:** {', '.join(idle)}"] if idle else []
        for promise in Promise:
            lines += [f"- **{promise.name}** {text}" for text in self.violations[promise][:examples]]
        return "\n".join(lines)
