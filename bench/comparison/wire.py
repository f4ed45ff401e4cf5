"""The ocean on test hosts that a slow wire joins. A time over its delay counts trips, whatever the load."""

import os
import secrets
from dataclasses import dataclass
from pathlib import Path
from statistics import median

from .rig import Figures, Missing, Rig, last_with, parse_figures

SCRIPTS = Path(__file__).resolve().parents[1] / "wire"
DELAY_US = 10_000
STEPS, LEARNING = 14, 8
AS_QUICK = 1.1


@dataclass(frozen=True)
class Hosts:
    count: int
    each: int  # Ranks.

    def model(self) -> list[str]:
        size = ["--tiles", str(self.count * self.each), "--fields", "10", "--steps", str(STEPS)]
        return [*size, "--checkpoint-every", "0", "--verbose"]


def count(lines: list[str], wire: list[Figures]) -> Figures:
    """Of a step from the ninth on. `settles` is the first step that is as quick as those."""
    ends = [float(figures["time"]) for figures in map(parse_figures, lines) if "step" in figures]
    trips = [(later - earlier) * 1e6 / DELAY_US for earlier, later in zip(ends, ends[1:])]
    steady = trips[LEARNING - 1:]
    first, last = (min(wire, key=lambda at: abs(float(at["time"]) - ends[n])) for n in (LEARNING - 1, -1))
    packets, carried = ((float(last[key]) - float(first[key])) / len(steady) for key in ("packets", "bytes"))
    settles = next(step for step, taken in enumerate(trips, 2) if taken <= AS_QUICK * median(steady))
    counts = {"trips": median(steady), "packets": packets, "mb": carried / 1e6, "settles": settles}
    return {**last_with("digest", lines), **counts}


def on_hosts(rig: Rig, hosts: Hosts, part: list[str]) -> Figures:
    if os.geteuid() != 0:
        raise Missing("test hosts need root")
    with rig.folder() as folder:
        (folder / "key").touch(0o600)
        (folder / "key").write_text(secrets.token_hex(32))
        wire = [rig.built("fdsm-wire"), str(folder), str(hosts.count), str(DELAY_US)]
        lines = rig.run([str(SCRIPTS / "on-hosts.sh"), *wire, str(SCRIPTS / "host.sh"), *part])
        return count(lines, [parse_figures(line) for line in (folder / "wire").read_text().splitlines()])


def on_fdsm(rig: Rig, hosts: Hosts, sync: str, run_options: tuple[str, ...] = ()) -> Figures:
    ranks = str(hosts.count * hosts.each)
    program = [rig.built("fdsm-ocean"), *hosts.model(), "--sync", sync]
    size = rig.run([*program, "--print-size", ranks])[-1]
    options = ["-n", ranks, "--size", size, *rig.tuning(), *rig.run_options, *run_options]
    return on_hosts(rig, hosts, ["fdsm", rig.built("fdsm"), *options, "--", *program])


def on_twin(rig: Rig, hosts: Hosts) -> Figures:
    program = [rig.built("fdsm-ocean-tcp"), *hosts.model(), "--ranks", str(hosts.count * hosts.each)]
    return on_hosts(rig, hosts, ["twin", str(hosts.each), *program])
