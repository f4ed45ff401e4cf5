"""The rows of the comparison: what runs beside what, and the target."""

import time
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial

from . import kills, mpi, ocean, peers, wire
from .ocean import Ocean
from .rig import Figures, Rig

Contenders = dict[str, Callable[[Rig], Figures]]


@dataclass(frozen=True)
class Metric:
    key: str
    unit: str
    higher_is_better: bool


RATE = Metric("rate", "a second", True)
STEPS = Metric("job_steps_per_hour", "steps an hour", True)
MEDIAN = Metric("p50_us", "µs, median", False)
SECONDS = Metric("seconds", "seconds", False)
HOPS = Metric("mean_hops", "hops, mean", False)
LONGEST = Metric("max_us", "µs, longest wait", False)


@dataclass
class Row:
    """The first of `ours` is judged. The others, and `peers`, are shown beside it."""

    name: str
    title: str
    metric: Metric
    ours: Contenders
    peers: Contenders = field(default_factory=dict)
    lead: float | None = None  # The target, as how many times better than the best peer.
    goal: float | None = None  # The target, as a value of the metric.
    at_least: dict[str, float] = field(default_factory=dict)  # Targets for other figures.
    at_most: dict[str, float] = field(default_factory=dict)
    reference: tuple[str, float] | None = None  # A peer that is not run, and its figure on 16 cores.
    shown: tuple[str, ...] = ()  # Other figures of ours to print.


def bench(rig: Rig, workload: str, ranks: int, arguments: list[str]) -> Figures:
    timed = [] if workload in ("chains", "failover") else ["--seconds", str(rig.seconds)]
    with rig.folder() as folder:
        cluster = ["-n", str(rig.ranks(ranks)), "--dir", str(folder / "cluster"), *rig.tuning()]
        return rig.figures([rig.built("fdsm"), "bench", workload, *timed, *cluster, *arguments])


def fdsm(workload: str, ranks: int, arguments: str = "", label: str = "fdsm") -> Contenders:
    return {label: partial(bench, workload=workload, ranks=ranks, arguments=arguments.split())}


def valkey(label: str, arguments: str, disk: bool, io_threads: int = 1) -> Contenders:
    run = partial(peers.valkey, arguments=arguments.split(), disk=disk, io_threads=io_threads)
    return {f"Valkey, {label}": run}


def etcd(arguments: str) -> Contenders:
    return {"etcd": partial(peers.etcd, arguments=arguments.split())}


def over_tcp(run: Callable[[Rig], Figures]) -> Contenders:
    return {"fdsm over TCP": lambda rig: run(replace(rig, tune=[*rig.tune, "shared_memory=false"]))}


def ocean_rows() -> list[Row]:
    def row(name: str, title: str, ours: Ocean, twins: Contenders, lead: float) -> Row:
        run = partial(ocean.on_fdsm, ocean=ours)
        return Row(f"ocean-{name}", f"Ocean, {title}", STEPS, {"fdsm": run}, twins, lead)

    bare = partial(ocean.on_fdsm, ocean=Ocean())
    twin: Contenders = {"MPI": partial(ocean.on_mpi, ocean=Ocean())}
    tcp_twin: Contenders = {"MPI over TCP": partial(ocean.on_mpi, ocean=Ocean(), transport="tcp")}
    protected: Contenders = {"MPI, three copies": partial(ocean.on_mpi, ocean=Ocean("1"))}
    serial: Contenders = {"One thread": partial(ocean.on_one_thread, ocean=Ocean())}
    return [
        row("bare", "no checkpoints", Ocean(), twin, 0.95),
        Row("ocean-tcp", "Ocean, no checkpoints, over TCP", STEPS, over_tcp(bare), tcp_twin, 0.9),
        row("neighbours", "the same, neighbour waits", Ocean(options=("--sync", "neighbours")), twin, 0.95),
        row("5-nodes", "no checkpoints, on 5 nodes", Ocean(run_options=("--nodes", "5")), twin, 0.9),
        row("each-step", "a checkpoint each step", Ocean("1"), protected, 2),
        row("overlap", "the same, overlapped", Ocean("1", options=("--overlap",)), protected, 2),
        row("global", "no checkpoints, global arrays", Ocean(options=("--layout", "global")), serial, 3),
        row("auto", "protected by fdsm_step", Ocean("auto"), {"fdsm, no checkpoints": bare}, 0.99),
    ]


def wire_rows() -> list[Row]:
    def row(hosts: wire.Hosts, sync: str, most_trips: float) -> Row:
        run = partial(wire.on_fdsm, hosts=hosts, sync=sync)
        ours: Contenders = {"fdsm": run}
        if hosts.each > 1:
            ours = {"a node a rank": partial(run, run_options=("--slots", str(hosts.each)))}
            ours["a node a host"] = partial(run, run_options=("--slots", "1"))
        twin: Contenders = {"The twin": partial(wire.on_twin, hosts=hosts)}
        name = f"wire-{sync}-{hosts.count}x{hosts.each}"
        title = f"Ocean, --sync {sync}, {hosts.count} distant hosts of {hosts.each}"
        metric = Metric("trips", "trips a step", False)
        return Row(name, title, metric, ours, twin, 1 / most_trips, shown=("packets", "mb", "settles"))

    lone, fours = wire.Hosts(9, 1), wire.Hosts(9, 4)
    waits = [row(lone, "neighbours", 1.05), row(fours, "neighbours", 1.05)]
    return [*waits, row(lone, "barrier", 1.1), row(fours, "barrier", 1.15)]


def empty_job(rig: Rig) -> Figures:
    with rig.folder() as folder:
        began = time.monotonic()
        rig.run([*rig.launcher(16, folder), "true"])
        return {"seconds": time.monotonic() - began}


def failure_rows() -> list[Row]:
    def restart(name: str, title: str, every: str, window: int) -> Row:
        run = partial(kills.once, ocean=Ocean(every, fields=70), window=window)
        metric = Metric("restart_s", "seconds until full speed", False)
        title = f"A node is killed under the ocean, 160 MB a rank, {title}"
        return Row(name, title, metric, {"fdsm": run}, goal=0.4, shown=("stopped_s", "slow_s"))

    return [
        Row(
            "long-kills",
            "Ocean, protected by fdsm_step, a node and its rank killed every 60 s",
            STEPS,
            {"fdsm": kills.periodic},
            {"MPI, unprotected, no failure": lambda rig: ocean.on_mpi(rig, ocean.lasting(rig, "0"))},
            lead=0.85,
            at_most={"max_us": 5e6},
            shown=("kills", "job_seconds", "lost_percent", "every"),
        ),
        Row(
            "long-auto",
            "Ocean, protected by fdsm_step, for as long with no failure",
            STEPS,
            {"fdsm": lambda rig: ocean.on_fdsm(rig, ocean.lasting(rig, "auto"))},
            {"fdsm, no checkpoints": lambda rig: ocean.on_fdsm(rig, ocean.lasting(rig, "0"))},
            lead=0.99,
            shown=("lost_percent", "every"),
        ),
        restart("restart-rare", "every field changed since the checkpoint", "0", 70),
        restart("restart-each-step", "a checkpoint each step", "1", 20),
        Row(
            "restart-elsewhere",
            "A node stays down under the ocean, and a core is free",
            Metric("slowdown", "times as long a step afterwards", False),
            {"fdsm": kills.for_good},
            goal=1.1,
            shown=("stopped_s",),
        ),
        Row("empty-job", "`fdsm run -n 16 -- true`", SECONDS, {"fdsm": empty_job}),
    ]


def meeting_rows(name: str, workload: str, title: str, doubles: int) -> list[Row]:
    ours = fdsm(workload, 16)
    twin = partial(mpi.allreduce, doubles=doubles)
    limits = {"to_barrier": 1.2} if doubles else {}
    rings = Row(name, title, MEDIAN, ours, {"MPI": partial(twin, transport="vader")}, 1, at_most=limits)
    tcp_twin: Contenders = {"MPI over TCP": partial(twin, transport="tcp")}
    tcp = Row(f"{name}-tcp", f"{title}, by TCP", MEDIAN, over_tcp(ours["fdsm"]), tcp_twin, 1, at_most=limits)
    return [rings, tcp]


def durability_rows(durability: str) -> list[Row]:
    disk = durability == "disk"
    option = f"--durability {durability}"
    wait = "--wait-for-disks" if disk else ""
    pipelined = "write --clients 64 --pipeline 16"

    lone = valkey("WAIT 2", "write", disk)
    saturated = valkey("256 clients", f"write --clients 256 {wait}", disk)
    saturated |= valkey("I/O threads", f"write --clients 256 {wait}", disk, io_threads=6)
    saturated |= valkey("pipelined", f"{pipelined} {wait}", disk)
    saturated |= valkey("pipelined, I/O threads", f"{pipelined} {wait}", disk, io_threads=6)
    counter = valkey("INCR", f"fetch-add --clients 150 {wait}", disk)
    counter |= valkey("I/O threads", f"fetch-add --clients 150 {wait}", disk, io_threads=6)
    if disk:
        saturated |= valkey("I/O threads, WAIT", "write --clients 256", disk, io_threads=6)
        saturated |= valkey("pipelined, WAIT", pipelined, disk)
        counter |= valkey("I/O threads, WAIT", "fetch-add --clients 150", disk, io_threads=6)
        lone |= etcd("write")
        saturated |= etcd("write --clients 64 --pipeline 8")
    return [
        Row(
            f"write-{durability}",
            f"Saved 4 KB write, one client, {durability}",
            MEDIAN,
            fdsm("write", 1, option),
            lone,
            lead=2,
        ),
        Row(
            f"saturated-{durability}",
            f"Saved 4 KB writes, saturated, {durability}",
            RATE,
            fdsm("write-saturated", 16, option),
            saturated,
            lead=2,
        ),
        Row(
            f"fetch-add-{durability}",
            f"150 writers on one word, {durability}",
            RATE,
            fdsm("fetch-add", 150, option),
            counter,
            lead=2,
            at_least={"jain": 0.99},
            at_most={"max_to_median": 10},
        ),
    ]


def switch_rows() -> list[Row]:
    """fdsm as it comes, beside itself with one mechanism changed."""

    def row(name: str, title: str, metric: Metric, command: str, ranks: int, *settings: str) -> Row:
        workload, _, arguments = f"{command} --durability memory".partition(" ")
        ours = fdsm(workload, ranks, arguments, "default")
        for setting in settings:
            ours |= fdsm(workload, ranks, f"{arguments} --tune {setting}", setting)
        return Row(f"switch-{name}", title, metric, ours)

    batching = ("combine_operations=false", "ship_operations=false")
    return [
        row("ship", "Atomics: delegates, batches or handoffs", RATE, "fetch-add", 150, *batching),
        row("pass", "Zipf calls: in passing, or with copies", RATE, "zipf", 64, "pass_by=false"),
        row("hold", "Plain stores: hold times", RATE, "stores", 150, "hold=1us", "hold=200us", "hold=1ms"),
        row("tree", "Invalidating 350 nodes", MEDIAN, "fan-out-write", 351, "invalidation_tree=false"),
        row("relay", "350 nodes reread 2,000 pages", RATE, "fan-out-read", 351, "relay_reads=false"),
    ]


def all_rows() -> list[Row]:
    memory = "--durability memory"
    central = "Central-DSM, patched"
    memory_use = Metric("node_mb", "MB", False)
    return [
        *ocean_rows(),
        *wire_rows(),
        *failure_rows(),
        Row(
            "tidewater",
            "Tidewater, 64 nodes",
            Metric("faults_a_cpu_s", "faults a CPU-second", True),
            fdsm("tidewater", 64) | fdsm("tidewater", 64, "--no-hints", "fdsm, no hints"),
            goal=50_000,
        ),
        Row(
            "read-fault",
            "Read fault on demand",
            MEDIAN,
            fdsm("read-fault", 2, "--tune prefetch=false"),
            goal=95,
            reference=("ArgoDSM", 191),
        ),
        Row("cached-read", "Cached fdsm_read of 8 bytes", MEDIAN, fdsm("cached-read", 1), goal=0.1),
        Row("mapped-hit", "Mapped hit", MEDIAN, fdsm("mapped-hit", 1), at_most={"to_native": 1.1}),
        *durability_rows("memory"),
        *durability_rows("disk"),
        Row(
            "zipf",
            "Zipf calls, 70% reads, 64 nodes, memory",
            RATE,
            fdsm("zipf", 64, memory),
            goal=160_000,
            reference=(central, 40_000),
        ),
        Row(
            "stores",
            "150 writers on one page, plain stores, memory",
            RATE,
            fdsm("stores", 150, memory),
            goal=8700,
            at_least={"jain": 0.99},
            at_most={"passed_twice": 0},
            reference=(central, 8720),
        ),
        Row("locks", "150 writers under one lock, memory", RATE, fdsm("locks", 150, memory)),
        Row(
            "fan-out-write",
            "Write to a page that 350 nodes hold, memory",
            MEDIAN,
            fdsm("fan-out-write", 351, memory),
            goal=3300,
            reference=(central, 6600),
        ),
        Row("fan-out-read", "350 nodes reread 2,000 pages, memory", RATE, fdsm("fan-out-read", 351, memory)),
        Row(
            "barrier",
            "Barrier of 400, memory",
            MEDIAN,
            fdsm("barrier", 400, memory),
            goal=3800,
            reference=(central, 7600),
        ),
        *meeting_rows("allreduce", "allreduce", "A sum of one double over 16 ranks", 1),
        *meeting_rows("barrier-16", "barrier", "A barrier of 16 ranks", 0),
        Row(
            "heat-1000-tcp",
            "A stencil on a tiled array of 1000 x 1000, 16 ranks, over TCP",
            SECONDS,
            over_tcp(partial(mpi.heat_on_tiles, side=1000, program="example-tiled-heat")),
            {"MPI over TCP": partial(mpi.heat_on_mpi, side=1000, transport="tcp")},
            lead=1,
        ),
        *(
            Row(
                f"heat-{side}",
                f"A stencil on a tiled array of {side} x {side}, 16 ranks, no checkpoints",
                SECONDS,
                {
                    label: partial(mpi.heat_on_tiles, side=side, program="example-tiled-heat" + suffix)
                    for label, suffix in {"fdsm, C": "", "fdsm, Fortran": "-fortran"}.items()
                },
                {"MPI over TCP": partial(mpi.heat_on_mpi, side=side, transport="tcp")},
                lead=1 / 1.2,
            )
            for side in (1000, 5000)
        ),
        *(
            Row(
                f"chains-{order}",
                f"Forwarding over ten million migrations, {order}",
                HOPS,
                fdsm("chains", 64, f"--order {order}"),
                goal=3,
                at_most={"most_hops": 10},
            )
            for order in ("random", "turns")
        ),
        Row(
            "failover",
            "One of 16 nodes fails at peak load",
            LONGEST,
            fdsm("failover", 16),
            {"etcd, leader killed": peers.etcd_failover},
            goal=2e6,
        ),
        Row(
            "failover-short",
            "One of 16 nodes fails, with a lease of 400 ms",
            LONGEST,
            fdsm("failover", 16, "--lease 400ms"),
            {"etcd, leader killed": peers.etcd_failover},
            goal=0.6e6,
        ),
        Row("idle", "An idle node with a 64 GB block", memory_use, fdsm("idle", 1), goal=25),
        Row("sweep", "Sweeping ten times the memory limit", RATE, fdsm("sweep", 1)),
        Row("stencil", "Sweeps of a grid with unaligned rows, 16 ranks", RATE, fdsm("stencil", 16)),
        Row("red-black", "Sweeps in place, 16 ranks", RATE, fdsm("red-black", 16)),
        Row("transpose", "Transposing 128 MB, 16 ranks", RATE, fdsm("transpose", 16)),
        Row("pointer-chase", "Pointer chasing, 16 ranks", RATE, fdsm("pointer-chase", 16)),
        Row("lock-updates", "Updates under 1,024 locks, 16 ranks", RATE, fdsm("lock-updates", 16)),
        *switch_rows(),
    ]
