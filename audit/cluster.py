"""Hosts on the loopback addresses of a private network namespace, and ways to harm them."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from disk import Disk
from history import grouped
from layout import Layout

IS_ROOT = Path("/proc/self/uid_map").read_text().split() == ["0", "0", "4294967295"]


def send(pids: Iterable[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def threads(pid: int) -> list[Path]:
    try:
        return list(Path(f"/proc/{pid}/task").iterdir())
    except OSError:
        return []


def descendants(pid: int) -> list[int]:
    children: list[int] = []
    for thread in threads(pid):
        with contextlib.suppress(OSError):
            children += map(int, (thread / "children").read_text().split())
    return children + [other for child in children for other in descendants(child)]


def await_state(pids: list[int], states: str) -> None:
    """Waits until every thread is gone, or in one of these states of /proc."""
    for path in [thread / "stat" for pid in pids for thread in threads(pid)]:
        with contextlib.suppress(OSError):
            while path.read_text().rpartition(")")[2].split()[0] not in states:
                time.sleep(0.005)


def is_rank_on(pid: int, nodes: list[int]) -> bool:
    try:
        environment = Path(f"/proc/{pid}/environ").read_bytes()
    except OSError:
        return False
    return any(f"/node-{node}/socket\0".encode() in environment for node in nodes)


@contextlib.contextmanager
def starved(pids: list[int]) -> Iterator[None]:
    """Leaves these processes' main threads ready to run, but behind busy loops on one core. It needs root."""
    cores = os.sched_getaffinity(0)
    policies = {}
    hogs = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(8)] if pids else []
    for pid in [*pids, *(hog.pid for hog in hogs)]:
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(pid, {max(cores)})
            if pid in pids:
                policies[pid] = os.sched_getscheduler(pid)
                os.sched_setscheduler(pid, os.SCHED_IDLE, os.sched_param(0))
    yield
    for hog in hogs:
        hog.kill()
        hog.wait()
    for pid, policy in policies.items():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setscheduler(pid, policy, os.sched_param(0))
            os.sched_setaffinity(pid, cores)


class Cluster:
    """Each node has a program: the recorder, or for a job, its machine's launcher, which starts it."""

    def __init__(self, binaries: Path, folder: Path, durability: str, workload: str, layout: Layout) -> None:
        self.fdsm, self.recorder = binaries / "fdsm", binaries / "fdsm-record"
        self.folder, self.dir, self.layout = folder, folder / "cluster", layout
        self.workload, self.is_job, self.environment = workload, workload != "load", dict(os.environ)
        self.programs: dict[int, subprocess.Popen[bytes]] = {}
        (folder / "hosts").write_text("".join(f"{layout.address(node)}\n" for node in layout.nodes))
        (folder / "key").touch(0o600)
        (folder / "key").write_text(os.urandom(32).hex())
        self.options = ["--hosts", folder / "hosts", "--key", folder / "key", "--dir", self.dir,
                        "--size", "16M", "--durability", durability]
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.disks = [Disk(folder / f"disk-{node}", self.dir / f"node-{node}") for node in layout.nodes
                      if IS_ROOT and durability == "disk" and not self.is_job]

    def install(self, binaries: Path) -> None:
        """From now on, starts this build's nodes, and gives programs its library."""
        library = next(binaries.parent.rglob("libfdsm.so.0"))
        self.fdsm, self.environment["LD_LIBRARY_PATH"] = binaries / "fdsm", str(library.parent)
        if not self.is_job:  # A job must keep its command. A load may ask only what its build promised.
            self.recorder = binaries / "fdsm-record"

    def spawn(self, log: str, *command: object) -> subprocess.Popen[bytes]:
        with (self.folder / f"{log}.log").open("a") as file:
            return subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=file,
                                    stderr=file, env=self.environment, process_group=0)

    def command(self, *words: object) -> bool:
        return self.spawn("commands", self.fdsm, *words, "--dir", self.dir).wait() == 0

    def counters(self) -> str:
        return subprocess.run([self.fdsm, "top", "--json", "--dir", self.dir], env=self.environment,
                              capture_output=True, text=True).stdout

    def drop(self, links: Iterable[tuple[int, int]]) -> None:
        """Loses all packets from the first to the second node's machine of each link, and no others."""
        pairs = {(self.layout.address(a), self.layout.address(b)) for a, b in links}
        lost = ", ".join(f"{a} . {b}" for a, b in pairs if a != b)
        rule = f"ip saddr . ip daddr {{ {lost} }} drop\n" if lost else ""
        table = f"table ip audit\ndelete table ip audit\ntable ip audit {{\nchain cut {{\n" \
                f"type filter hook input priority 0\n{rule}}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)

    def record(self, mode: str, node: int, name: str, *more: object, alias: int = 0
               ) -> subprocess.Popen[bytes]:
        return self.spawn(name, self.recorder, mode, self.dir / f"node-{node}/socket", node + alias,
                          self.folder / f"{name}.history", *more)

    def dump(self, name: str) -> None:
        """In the background. A dump that fails leaves no history, and one that succeeds is checked."""
        self.spawn(name, "sh", "-c", '"$1" dump --dir "$2" "$4" && "$3" image "$4" "$4.history"', "sh",
                   self.fdsm, self.dir, self.recorder, self.folder / name)

    def start(self, nodes: Iterable[int]) -> None:
        for address, its in grouped(nodes, self.layout.address).items():
            if self.is_job:
                launcher = self.spawn(f"host-{its[0]}", self.fdsm, "run", "-n", self.layout.ranks,
                                      "--no-bind", "--host", address, *self.options, "--", self.recorder,
                                      self.workload, self.folder)
                self.programs.update(dict.fromkeys(its, launcher))
            else:
                self.spawn("commands", self.fdsm, "cluster", "up", "--no-wait", "--host", address,
                           *self.options)

    def add_host(self) -> bool:
        address = self.layout.address(len(self.layout.nodes))
        return (self.command("cluster", "add", address) and
                self.command("cluster", "up", "--no-wait", "--host", address))

    def is_healthy(self, until: float) -> bool:
        while not self.command("status", "--wait", 1):
            if time.monotonic() > until:
                return False
            time.sleep(0.2)
        return True

    def node_pids(self, nodes: list[int]) -> list[int]:
        pids = []
        for node in nodes:
            with contextlib.suppress(OSError, ValueError):
                pids.append(int((self.dir / f"node-{node}/pid").read_text()))
        return pids

    def client_pids(self, nodes: list[int]) -> list[int]:
        programs = {self.programs[node].pid for node in nodes}
        below = {pid for program in programs for pid in descendants(program)}
        if self.is_job and self.layout.machines == 1:
            below = {pid for pid in below if is_rank_on(pid, nodes)}
        return sorted(below - set(self.node_pids(nodes)))

    def host_pids(self, nodes: list[int]) -> list[int]:
        return [self.programs[node].pid for node in nodes] + self.node_pids(nodes) + self.client_pids(nodes)

    def kill(self, nodes: list[int]) -> None:
        pids = self.host_pids(nodes) if self.is_job else self.node_pids(nodes)
        send(pids, signal.SIGKILL)
        await_state(pids, "ZX")
        for node in nodes if self.disks else []:
            self.disks[node].cut_power()

    def bounce(self, nodes: list[int], copy_files: bool) -> None:
        """Kills the nodes alone, and has them started again at once. In a job their launchers do that."""
        pids = self.node_pids(nodes)
        for path in [self.dir / f"node-{node}/incarnation" for node in nodes if copy_files]:
            Path(shutil.copy2(path, path.with_suffix(".copy"))).replace(path)  # Nobody has locked the copy.
        send(pids, signal.SIGKILL)
        await_state(pids, "ZX")
        for node in [] if self.is_job else nodes:
            self.spawn("commands", self.fdsm, "node", "--quiet", "--dir", self.dir, "--node", node)

    def data(self, node: int) -> Path:
        return self.dir / f"node-{node}/data"

    def wipe(self, node: int) -> None:
        shutil.rmtree(self.data(node))

    def snapshot(self, node: int) -> None:
        copy, pids = self.folder / f"snapshot-{node}", self.node_pids([node])
        shutil.rmtree(copy, ignore_errors=True)
        send(pids, signal.SIGSTOP)
        await_state(pids, "TZX")
        shutil.copytree(self.data(node), copy)
        send(pids, signal.SIGCONT)

    def roll_back(self, node: int) -> None:
        self.wipe(node)
        shutil.move(self.folder / f"snapshot-{node}", self.data(node))

    def corrupt(self, node: int, chance: random.Random) -> None:
        path = max(self.data(node).iterdir(), key=lambda path: path.stat().st_size)
        size = path.stat().st_size
        with path.open("r+b") as file:
            for _ in range(200):
                file.seek(chance.randrange(size))
                file.write(chance.randbytes(1))
