"""The command line of bench/census: tidewater with a loopback address and a launcher for each machine."""

import argparse
import contextlib
import os
import secrets
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from .command import count, positive
from .rig import Failed, Figures, last_with, stop

BOUNDARY_WRITERS = 36
STEP_FAULTS = 2500


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description="Counts what tidewater's faults cost on many nodes.")
    add = parser.add_argument
    add("nodes", nargs="+", type=count, help="the sizes to run")
    add("--build", type=Path, default=Path(__file__).resolve().parents[2] / "build", help="the build folder")
    add("--beside", type=Path, action="append", default=[], help="another build or prefix, to take turns")
    add("--nodes-a-machine", type=count, default=4, help="nodes that share an address (default: 4)")
    add("--rank-mb", type=count, default=20, help="of the block, for each rank (default: 20)")
    add("--warm-up", type=count, help="steps that are not counted (default: one for each boundary writer)")
    add("--seconds", type=positive, default=5, help="of each counted run (default: 5)")
    add("--repeats", type=count, default=1, help="runs of each build and size (default: 1)")
    add("--port", type=count, default=7400, help="the first of each address's ports (default: 7400)")
    add("--tune", action="append", default=[], metavar="NAME=VALUE", help="passed on to fdsm")
    add("--timeout", type=positive, default=1800, help="seconds after which a run has failed (default: 1800)")
    return parser


def run(options: argparse.Namespace, build: Path, nodes: int, folder: Path) -> Figures:
    """The ranks are always those of --build, with the library of the build that is measured."""
    firsts = range(0, nodes, options.nodes_a_machine)
    slots = {
        f"127.1.{index // 250}.{index % 250 + 1}": min(options.nodes_a_machine, nodes - first)
        for index, first in enumerate(firsts)
    }
    (folder / "hosts").write_text("".join(f"{host} slots={number}\n" for host, number in slots.items()))
    (folder / "key").touch(0o600)
    (folder / "key").write_text(secrets.token_hex(32) + "\n")
    # Nodes share the cores, so they do not poll, and their lease is long. Older builds lend only on request.
    environment = os.environ | {"FDSM_SPIN": "0", "FDSM_NODES": "separate",
                                "LD_LIBRARY_PATH": str(build.resolve() / "lib")}
    launcher = [build / "bin/fdsm", "run", "-n", nodes, "--size", f"{nodes * options.rank_mb + 32}M"]
    launcher += ["--dir", folder / "cluster", "--hosts", folder / "hosts", "--key", folder / "key"]
    launcher += ["--port", options.port, "--lending", "--durability", "memory", "--lease", "20s"]
    launcher += [word for setting in options.tune for word in ("--tune", setting)]
    rank = [options.build.resolve() / "bin/fdsm-bench", "tidewater", "--spread-boundary"]
    rank += ["--step-faults", STEP_FAULTS, "--seconds", options.seconds, "--no-checkpoints"]
    rank += ["--warm-up", options.warm_up or min(nodes, BOUNDARY_WRITERS) + 1]

    with (folder / "output").open("a") as output, contextlib.ExitStack() as running:
        launchers = []
        for host in slots:
            command = [str(word) for word in (*launcher, "--host", host, "--", *rank)]
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, env=environment, text=True
            )
            running.callback(stop, process)
            launchers.append(process)
        for process in launchers:
            running.callback(process.terminate)  # All at once, since each waits for the others.
        ended_well = all(process.wait(options.timeout) == 0 for process in launchers)
    lines = (folder / "output").read_text().splitlines()
    if not ended_well:
        raise Failed("\n".join(lines[-5:]))
    return last_with("workload", lines)


def describe(figures: Figures) -> str:
    faults = float(figures["operations"])
    rank_steps = float(figures["ranks"]) * float(figures["seconds"]) * 1000 / float(figures["step_ms"])
    counts = {
        "rate": float(figures["rate"]),
        "us_a_fault": float(figures["cpu_s"]) * 1e6 / faults,
        "messages_a_fault": float(figures["messages"]) / faults,
        "far_sends_a_step": float(figures["far_sends"]) / rank_steps,
        "kb_a_step": float(figures["bytes_sent"]) / 1000 / rank_steps,
        "mean_hops": float(figures["mean_hops"]),
    }
    # Older nodes do not count their sends.
    return " ".join(f"{key}={value:.{2 if value < 100 else 0}f}" for key, value in counts.items() if value)


def main() -> int:
    options = make_parser().parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        for nodes in options.nodes * options.repeats:
            for build in (options.build, *options.beside):
                with tempfile.TemporaryDirectory(prefix="fdsm-census-") as folder:
                    figures = run(options, build, nodes, Path(folder))
                print(f"build={build} nodes={nodes} {describe(figures)}", flush=True)
    except (Failed, OSError, subprocess.TimeoutExpired) as failure:
        print(f"census: {failure}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        return 130
    return 0
