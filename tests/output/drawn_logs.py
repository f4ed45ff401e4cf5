"""Draws a program that writes and rotates logs. It knows nothing of kills, and its oracle has no library.

As a script, `drawn_logs.py SEED KIND` is one rank of it, which faults.c kills.
"""

import ctypes
import os
import subprocess
import sys
import zlib
from pathlib import Path
from random import Random
from types import SimpleNamespace

BY_RENAME = "named", "shifted", "counted", "old", "subfolder", "counted folders", "temporary"
ROTATIONS = *BY_RENAME, "compressed", "shifted and compressed", "copied and truncated", "removed"


def draw(seed, kind):
    """`kind` is any, memory, hosts (several ranks, no stop), or single (rotated, kept by fdsm_keep_file)."""
    random = Random(f"{kind} {seed}")
    pick, chance = random.choice, lambda share: random.random() < share
    plan = SimpleNamespace(ranks=pick((2, 3) if kind == "hosts" else (1, 1, 2, 3)), logs=[])
    plan.steps, plan.kills = random.randint(6, 14), pick((1, 2, 4))
    may_end = kind in ("any", "memory")
    plan.cuts_power = may_end and chance(0.4)
    plan.due = {step for step in range(1, plan.steps) if chance(0.45)} | {plan.steps}
    plan.stops = [step for step in sorted(plan.due - {plan.steps}) if may_end and chance(0.2)]
    for index in range(pick((1, 1, 2))):
        log = SimpleNamespace(style=pick((None, *(BY_RENAME if kind == "single" else ROTATIONS))))
        if kind == "memory" and chance(0.8):  # A prefix rules memory checkpoints out.
            log.style = None
        log.folder = pick(("", f"out{index}/"))
        log.path = f"{log.folder}run{index}.log"
        log.is_prefix = (bool(log.style) or chance(0.3)) and kind != "single"
        log.writers = list(range(plan.ranks)) if chance(0.4) else [random.randrange(plan.ranks)]
        log.kept_at = pick((-1, -1, 0, random.randint(1, 5)))  # Before the restore, after it, or at a step.
        log.stays_open = chance(0.4) and (len(log.writers) == 1 or not log.style)
        log.opens_first = log.stays_open and log.kept_at <= 0 and chance(0.5)
        headings = None, "if empty", *["if missing"] * (not log.stays_open), *["first"] * (log.kept_at < 0)
        log.heading = pick(headings)
        log.period, log.full, log.backups = random.randint(1, 4), pick((0, 0, 30)), random.randint(1, 3)
        log.at_start, log.by_command = chance(0.5), chance(0.25) and kind != "single"
        log.quiet = {step for step in range(plan.steps + 1) if chance(0.2)}
        log.rewrites, log.has_old_text = log.is_prefix and chance(0.5), chance(0.3)
        log.is_lazy = log.kept_at > 0 and not (log.style or log.rewrites)  # It is kept once it has a line.
        plan.logs.append(log)
    return plan


class Log:
    """`tick` comes before each change."""

    def __init__(self, log, top, rank, block, tick):
        self.log, self.top, self.rank, self.block, self.tick = log, top, rank, block, tick
        self.path, self.stream, self.is_kept, self.leads = top / log.path, None, False, rank == log.writers[0]

    def part(self, ending):
        return Path(f"{self.path}{ending}")

    def open(self):
        self.tick()
        self.stream = open(self.path, "ab", 20)

    def keep(self):
        log, self.is_kept = self.log, True
        if log.opens_first:
            self.open()
        if self.block and log.is_prefix:
            self.block.keep_files(log.folder or log.path)
        elif self.block:
            self.block.keep_file(log.path)
        if log.heading == "first" and self.leads:
            self.write(b"start\n")

    def write(self, text):
        self.stream or self.open()
        self.tick(), self.stream.write(text)
        if not self.log.stays_open:
            self.close()
        elif len(self.log.writers) > 1 or self.log.full or self.log.heading == "if empty":
            self.stream.flush()

    def close(self):
        self.stream = self.stream and self.stream.close()

    def move(self, old, new):
        self.tick(), new.parent.mkdir(parents=True, exist_ok=True), self.tick()
        subprocess.run(["mv", old, new], check=True) if self.log.by_command else os.rename(old, new)

    def copy(self, old, new, change=bytes):
        text = change(old.read_bytes())
        with open(new, "wb", 0) as file:
            file.write(text[:5]), self.tick(), file.write(text[5:]), self.tick()

    def rotate(self, step):
        style, path, part = self.log.style, self.path, self.part
        if style in ("shifted", "shifted and compressed", "copied and truncated"):
            suffix = ".z" * (style == "shifted and compressed")
            for number in range(self.log.backups - 1, 0, -1):
                if part(f".{number}{suffix}").exists():
                    self.move(part(f".{number}{suffix}"), part(f".{number + 1}{suffix}"))
        if style == "copied and truncated":
            return self.copy(path, part(".1")), os.truncate(path, 0)
        if style == "removed":
            return self.tick(), path.unlink()
        endings = {"named": f"-{step}", "old": ".old", "temporary": ".new", "compressed": ".new",
                   "counted": f".{len(list(path.parent.glob(path.name + '*')))}",
                   "subfolder": f".parts/{step}",
                   "counted folders": f".parts/{len(list(part('.parts').glob('*')))}/log"}
        self.move(path, moved := part(endings.get(style, ".1")))
        if style == "temporary":
            self.move(moved, part(f"-{step}"))
        if "compressed" in style:
            self.copy(moved, part(f"-{step}.z" if style == "compressed" else ".1.z"), zlib.compress)
            moved.unlink()

    def length(self):
        return self.path.stat().st_size if self.path.exists() else None

    def rotate_if_due(self, step):
        log, length = self.log, self.length()
        is_due = length is not None and (length >= log.full if log.full else step % log.period == 0)
        if log.style and self.leads and is_due:
            self.close(), self.rotate(step)
            if log.opens_first or log.stays_open and log.heading == "first":
                self.open()

    def step(self, step):
        log = self.log
        if step < log.kept_at or log.is_lazy and step in log.quiet:
            return
        self.is_kept or self.keep()
        log.at_start and self.rotate_if_due(step)
        if step not in log.quiet:
            if {"if missing": self.length() is None, "if empty": not self.length()}.get(log.heading):
                self.write(b"heading\n")
            self.write(f"step {step} {self.rank}\n".encode())
        if log.rewrites and self.leads:
            self.tick(), self.part(".table").touch()
            with open(self.part(".table"), "r+b") as table:
                old = table.read()
                table.seek(0), table.write(b"%010d" % zlib.crc32(old, step) + b"." * (step // 5))
        log.at_start or self.rotate_if_due(step)


def run(plan, top, rank, block=None, tick=lambda: None):
    """Yields where the ranks meet: a step that has ended, or None."""
    for log in plan.logs:
        (top / log.folder).mkdir(exist_ok=True)
    logs = [Log(log, top, rank, block, tick) for log in plan.logs if rank in log.writers]
    [log.keep() for log in logs if log.log.kept_at < 0]
    [log.stream and log.stream.flush() for log in logs if not block]
    restored = block.restore() if block else 0
    yield 0
    [log.keep() for log in logs if log.log.kept_at == 0]
    for step in range(restored + 1, plan.steps + 1):
        for turn in range(plan.ranks):
            yield None
            [log.step(step) for log in logs if turn == rank]
        if not block and step in plan.due:
            [log.stream and log.stream.flush() for log in logs]
        yield None
        yield step
    [log.close() for log in logs]


def leave_old_text(plan, top):
    top.mkdir()
    for log in (log for log in plan.logs if log.has_old_text):
        (top / log.folder).mkdir(exist_ok=True)
        for path in log.path, log.path + ".1":
            (top / path).write_text(path)


def tidy(plan, top):
    """What a user does between two runs."""
    for log in plan.logs:
        for part in top.glob(log.path + "-*"):
            part.unlink()
        if not log.stays_open:
            (top / log.path).unlink(missing_ok=True)


def files_in(top):
    paths = (path for path in top.rglob("*") if ".fdsm" not in str(path.relative_to(top)))
    return {str(path.relative_to(top)): None if path.is_dir() else path.read_bytes() for path in paths}


def unbroken(plan, top):
    leave_old_text(plan, top)
    ranks = [run(plan, top, rank) for rank in range(plan.ranks)]
    while (steps := {next(rank, "end") for rank in ranks}) != {"end"}:
        if steps & set(plan.stops):
            tidy(plan, top)
    return files_in(top)


def main(seed, kind):
    import fdsm

    plan, faults, block = draw(seed, kind), ctypes.CDLL(None), fdsm.attach()
    for log in plan.logs:
        log.is_prefix |= os.path.exists("../upgraded")
    kills = len(os.listdir("../kills"))
    block.barrier()
    random = Random(f"{seed} {kills}")
    is_victim = kills < plan.kills and random.randrange(plan.ranks) == block.rank
    faults.kill_after(random.randint(1, random.choice((10, 40, 150))) if is_victim else 0, kills)
    fails = kind == "memory" and plan.cuts_power and kills == 1 and not os.path.exists("../failed")
    for step in run(plan, Path(), block.rank, block, faults.tick):
        faults.tick()
        if step in plan.stops and block.rank == 0:
            subprocess.run([os.environ["FDSM_COMMAND"], "stop", "--dir", "../c"], check=True)
        block.barrier()
        if step in plan.due:
            block.step(step) if kind == "memory" else block.checkpoint_start(step)
            if fails:
                block.barrier()
                block.rank or Path("../failed").touch()
                os._exit(1)  # So the next run goes further back than this attempt has.
    block.close()


if __name__ == "__main__":
    main(int(sys.argv[1]), sys.argv[2])
