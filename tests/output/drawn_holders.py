"""Draws a program that holds its output in many ways.

Each write adds to what it finds, so a missed restore shows.
As a script, `drawn_holders.py SEED` is one rank of it. It is run in a folder beside done/ and units.so.
"""

import contextlib
import ctypes
import mmap
import multiprocessing
import os
import sqlite3
import struct
import subprocess
import sys
from pathlib import Path
from random import Random
from types import SimpleNamespace

UNITS = """
subroutine open_unit(unit, name, length, empties) bind(c)
  integer, value :: unit, length, empties
  character :: name(length)
  character(length) :: path
  path = transfer(name, path)
  if (empties /= 0) open(unit, file=path, status="replace", action="write")
  if (empties == 0) open(unit, file=path, position="append")
end
subroutine write_unit(unit, step) bind(c)
  integer, value :: unit, step
  write(unit, "(a, i0)") "step ", step
end
subroutine close_unit(unit) bind(c)
  integer, value :: unit
  close(unit)
end
"""
MOST_STEPS = 14


class Text:
    """`mode` is append, update or truncate. A user's edit is a line too."""

    is_text, is_cached = True, False

    def __init__(self, path, mode):
        flags = {"append": os.O_APPEND, "update": 0, "truncate": os.O_TRUNC}[mode]
        self.descriptor = os.open(path, os.O_RDWR | os.O_CREAT | flags)
        os.lseek(self.descriptor, 0, os.SEEK_END)

    def add(self, step):
        os.write(self.descriptor, b"step %d\n" % step)

    def close(self):
        os.close(self.descriptor)

    @staticmethod
    def read(path):
        return path.read_text().splitlines()

    @staticmethod
    def edit(path, entry):
        with open(path, "a") as file:
            print(entry, file=file)


class Pair(Text):
    def __init__(self, path, mode):
        super().__init__(path, mode)
        self.twin = os.dup(self.descriptor)

    def add(self, step):
        os.write(self.descriptor, b"step "), os.write(self.twin, b"%d\n" % step)

    def close(self):
        super().close(), os.close(self.twin)


class Stream(Text):
    libc = ctypes.CDLL(None)
    libc.fdopen.restype = ctypes.c_void_p

    def __init__(self, path, mode):
        super().__init__(path, mode)
        self.file = ctypes.c_void_p(self.libc.fdopen(self.descriptor, b"a" if mode == "append" else b"r+"))

    def add(self, step):
        self.libc.fputs(b"step %d\n" % step, self.file)

    def close(self):
        self.libc.fclose(self.file)


class Unit(Text):
    numbers = iter(range(20, 999))

    def __init__(self, path, mode):
        self.units, self.number = ctypes.CDLL("../units.so"), next(self.numbers)
        self.units.open_unit(self.number, bytes(path), len(bytes(path)), mode == "truncate")

    def add(self, step):
        self.units.write_unit(self.number, step)

    def close(self):
        self.units.close_unit(self.number)


class Worker(Text):
    def __init__(self, path, mode):
        self.line, theirs = multiprocessing.Pipe()
        self.command = sys.executable, "-B", __file__, "worker", path, mode
        self.process = subprocess.Popen(self.command, stdin=theirs.fileno(), stdout=theirs.fileno())
        theirs.close(), os.read(self.line.fileno(), 1)

    @staticmethod
    def serve(path, mode):
        file = Text(path, mode)
        while os.write(1, b".") and (step := os.read(0, 1)):
            file.add(step[0])

    def add(self, step):
        os.write(self.line.fileno(), bytes([step])), os.read(self.line.fileno(), 1)

    def close(self):
        self.line.close(), self.process.wait()


class Counts:
    """A cell for each step, to which that adds one. A user's edit adds to the first, which no step has."""

    is_text, is_cached = False, False

    def add(self, step):
        self.cells[step] += 1

    @classmethod
    def read(cls, path):
        counts = enumerate(cls.counts(path))
        return [f"step {step}" if step else "edit" for step, count in counts for _ in range(count)]

    @classmethod
    def edit(cls, path, _):
        with contextlib.closing(cls(path, "update")) as file:
            file.add(0)


class Mapping(Counts):
    def __init__(self, path, mode):
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC * (mode == "truncate"))
        os.ftruncate(descriptor, 8 * (MOST_STEPS + 1))
        self.mapping = mmap.mmap(descriptor, 0)
        self.cells = memoryview(self.mapping).cast("q")
        os.close(descriptor)

    def close(self):
        self.cells.release(), self.mapping.close()

    @staticmethod
    def counts(path):
        return [count for count, in struct.iter_unpack("q", path.read_bytes())]


class Database(Counts):
    def __init__(self, path, _):
        self.base = sqlite3.connect(path, isolation_level=None)
        self.base.execute("pragma synchronous = off")

    def add(self, step):
        self.base.execute("pragma writable_schema = reset")  # A rollback may have emptied the file.
        self.base.execute("create table if not exists steps (step)")
        self.base.execute("insert into steps values (?)", [step])

    def close(self):
        self.base.close()

    @staticmethod
    def counts(path):
        with contextlib.closing(sqlite3.connect(path)) as base:
            steps = [step for step, in base.execute("select step from steps")] if path.stat().st_size else []
        return [steps.count(step) for step in range(MOST_STEPS + 1)]


class Hdf5(Counts):
    is_cached, version = True, "earliest"

    def __init__(self, path, _):
        import h5py
        self.file = h5py.File(path, "a", libver=self.version)
        self.cells = self.file.require_dataset("cells", MOST_STEPS + 1, "i4", chunks=(2,))

    def add(self, step):
        super().add(step), step % 2 and self.file.flush()

    def close(self):
        self.file.close()

    @staticmethod
    def counts(path):
        import h5py
        with h5py.File(path) as file:
            return file["cells"][:].tolist()


class LatestHdf5(Hdf5):
    version = "latest"


class Netcdf(Counts):
    is_cached, form = True, "NETCDF3_64BIT_OFFSET"

    def __init__(self, path, _):
        import netCDF4
        self.file = netCDF4.Dataset(path, "a" if path.exists() else "w", format=self.form)
        if not self.file.variables:
            self.file.createDimension("step"), self.file.createVariable("cells", "i4", "step", fill_value=0)
        self.cells = self.file["cells"]
        self.cells.set_auto_mask(False)

    def add(self, step):
        self.cells[step] = 1 + (self.cells[step] if step < len(self.cells) else 0)
        step % 2 and self.file.sync()

    def close(self):
        self.file.close()

    @staticmethod
    def counts(path):
        import netCDF4
        with netCDF4.Dataset(path) as file:
            file.set_auto_mask(False)
            return file["cells"][:].tolist()


class Netcdf4(Netcdf):
    form = "NETCDF4"


HOLDERS = Text, Pair, Stream, Unit, Worker, Mapping, Database, Hdf5, LatestHdf5, Netcdf, Netcdf4
EVENTS = "kill", "kill", "rollback", "closed rollback", "stop", "stop at any moment", "stop and kill"


def draw(seed):
    random = Random(seed)
    pick, chance = random.choice, lambda share: random.random() < share
    plan = SimpleNamespace(ranks=pick((1, 1, 2)), steps=random.randint(6, MOST_STEPS), files=[])
    plan.due = {step for step in range(1, plan.steps) if chance(0.4)} | {plan.steps}
    plan.events = {random.randint(1, plan.steps - 1): pick(EVENTS) for _ in range(pick((1, 2, 4)))}
    for index in range(pick((1, 2, 3))):
        file = SimpleNamespace(holder=pick(HOLDERS), rank=random.randrange(plan.ranks))
        file.path = Path(f"out{index}/data" if chance(0.5) else f"data{index}")
        file.is_single = file.holder.is_text and chance(0.4)
        file.prefix = f"{file.path.parent}/" if file.path.parent.name and chance(0.7) else str(file.path)
        times = "before the restore", "before the restore", "after the restore", "at first use"
        file.opened = pick((*times, *["before the keep"] * (not file.holder.is_cached)))
        file.is_kept_late = file.opened in times[2:] and chance(0.5)
        may_empty = file.opened == "before the restore" and not file.is_single
        file.mode = pick(("append", "update", *["truncate"] * may_empty))
        file.steps = {step for step in range(1, plan.steps + 1) if chance(0.8 if index == 0 else 0.4)}
        # Another name, which a step gives it. One that the prefix covers follows the file.
        file.linked_at = pick(sorted(file.steps)) if file.steps and chance(0.3) else None
        file.twin = Path(f"{file.path}.twin" if chance(0.5) and not file.is_single else f"twin{index}")
        plan.files.append(file)
    return plan


class Output:
    def __init__(self, file, block):
        self.file, self.block, self.holder, self.is_kept = file, block, None, False
        file.path.parent.mkdir(exist_ok=True)

    def keep(self):
        file = self.file
        self.block.keep_file(file.path) if file.is_single else self.block.keep_files(file.prefix)
        self.is_kept = True

    def open(self, mode=None):
        self.holder = self.file.holder(self.file.path, mode or self.file.mode)

    def close(self):
        self.holder = self.holder and self.holder.close()

    def step(self, step):
        file = self.file
        if step not in file.steps:
            return
        self.is_kept or self.keep()
        self.holder or self.open("update" if file.mode == "truncate" else None)
        self.holder.add(step)
        if step == file.linked_at:
            file.twin.unlink(missing_ok=True), os.link(file.path, file.twin)


def go_back(block, outputs, closes):
    import fdsm
    [output.close() for output in outputs if closes]
    try:
        return block.restore()
    except fdsm.Invalid as refusal:
        cached = [output for output in outputs if output.holder and output.holder.is_cached]
        if "nothing was restored: close" not in str(refusal) or not cached:
            raise
    print("a rollback was refused", flush=True)
    [output.close() for output in cached]
    return block.restore()


def main(seed):
    import fdsm

    plan, block = draw(seed), fdsm.attach()
    outputs = [Output(file, block) for file in plan.files if file.rank == block.rank]

    def each(time):
        return [output for output in outputs if output.file.opened == time]

    [output.open() for output in each("before the keep")]
    [output.keep() for output in outputs if not output.file.is_kept_late]
    [output.open() for output in each("before the restore")]
    step = block.restore()
    [(output.is_kept or output.keep(), output.open()) for output in each("after the restore")]
    stop = os.environ["FDSM_COMMAND"], "stop", "--dir", "../c"
    asking = None
    while step < plan.steps:
        step += 1
        [output.step(step) for output in outputs]
        event = "" if os.path.exists(f"../done/{step}") else plan.events.get(step, "")
        block.barrier()
        if event and block.rank == 0:
            Path(f"../done/{step}").touch()
            asking = subprocess.Popen(stop) if "stop" in event else asking
            event in ("stop", "stop and kill") and asking.wait()
            "kill" in event and os.kill(os.getpid(), 9)
        block.barrier()
        if "rollback" in event:
            step = go_back(block, outputs, closes="closed" in event)
        elif step in plan.due:
            block.checkpoint(step)
    [output.close() for output in outputs]
    asking and asking.wait()
    block.close()


if __name__ == "__main__":
    Worker.serve(*sys.argv[2:]) if sys.argv[1] == "worker" else main(int(sys.argv[1]))
