"""Notes a machine's clock and counters while a command runs."""

import contextlib
import json
import os
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path

Address = tuple[str, int]
SAMPLE_SECONDS = 0.5
QUESTIONS = 20
CLOCK_PATIENCE_SECONDS = 60
TICK = 1 / os.sysconf("SC_CLK_TCK")
TIME = struct.Struct("d")


def tell_the_time(server: socket.socket) -> None:
    while True:
        question, asker = server.recvfrom(TIME.size)
        server.sendto(question + TIME.pack(time.time()), asker)


def ask_the_time(clock: Address) -> dict[str, float]:
    """How far this machine's clock is ahead, by the quickest answer."""
    answers: list[tuple[float, float]] = []
    deadline = time.monotonic() + CLOCK_PATIENCE_SECONDS
    with socket.socket(type=socket.SOCK_DGRAM) as asker:
        asker.settimeout(0.5)
        while len(answers) < QUESTIONS:
            if time.monotonic() > deadline:
                raise OSError(f"no watcher at {clock[0]} tells the time")
            asker.sendto(TIME.pack(time.time()), clock)
            with contextlib.suppress(TimeoutError):
                asked, there = struct.unpack("dd", asker.recv(2 * TIME.size))
                now = time.time()
                answers.append((now - asked, (asked + now) / 2 - there))
            time.sleep(0.05)
    round_trip, ahead = min(answers)
    return {"round_trip": round_trip, "ahead": ahead}


def rows_of(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def processes() -> dict[str, float]:
    """The processor seconds of the ranks, and of fdsm's nodes and launchers."""
    seconds = {"ranks": 0.0, "nodes": 0.0}
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            name, _, rest = path.read_text().partition("(")[2].rpartition(")")
            if name.startswith("fdsm"):
                kind = "ranks" if name.startswith("fdsm-ocean") else "nodes"
                seconds[kind] += sum(map(int, rest.split()[11:13])) * TICK
    return seconds


def sample() -> dict[str, float]:
    user, nice, system, idle, io, irq, soft, stolen = (int(n) * TICK for n in rows_of("/proc/stat")[0][1:9])
    counts = {"time": time.time(), "busy": user + nice + system + irq + soft, "idle": idle + io}
    counts |= {"stolen": stolen, "disk": max(int(row[12]) for row in rows_of("/proc/diskstats")) / 1000}
    for name, *numbers in rows_of("/proc/net/dev")[2:]:
        counts |= {f"bytes {name}": int(numbers[8]), f"packets {name}": int(numbers[9])}
    return counts | processes()


def run(folder: Path, clock: Address, command: list[str]) -> int:
    folder.mkdir(parents=True, exist_ok=True)
    server = socket.socket(type=socket.SOCK_DGRAM)
    with contextlib.suppress(OSError):  # Only the clock's machine has that address.
        server.bind(clock)
        threading.Thread(target=tell_the_time, args=[server], daemon=True).start()
    with (folder / "machine.json").open("a", buffering=1) as notes:
        print(json.dumps(ask_the_time(clock)), file=notes)
        with subprocess.Popen(command) as process:
            while process.returncode is None:
                print(json.dumps(sample()), file=notes)
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(SAMPLE_SECONDS)
            return process.returncode
