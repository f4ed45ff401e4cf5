"""Programs on MPI, and the tiled stencil that is compared with one."""

import os

from .rig import Figures, Rig, last_with

RANKS = 16


def mpirun(rig: Rig, ranks: int, program: list[str], transport: str) -> list[str]:
    """Ranks poll on a core each, by taskset since Open MPI's own binding ignores which ones we may use."""
    command = [rig.installed("mpirun"), "--oversubscribe", "--bind-to", "none"]
    settings = ["pml ob1", f"btl {transport},self", "coll ^sm"]
    settings += ["btl_tcp_if_include lo", "oob_tcp_if_include lo"]
    for setting in [*settings, "mpi_yield_when_idle 0"]:
        command += ["--mca", *setting.split()]
    if os.geteuid() == 0:
        command.append("--allow-run-as-root")
    cores = sorted(os.sched_getaffinity(0))
    for rank in range(ranks):
        pinned = ["taskset", "-c", str(cores[rank % len(cores)])]
        command += ["-n", "1", *pinned, *program, ":"]
    return command[:-1]


def allreduce(rig: Rig, transport: str, doubles: int) -> Figures:
    """With no doubles, a barrier."""
    program = [rig.built("fdsm-peer-allreduce"), str(rig.seconds), str(doubles)]
    return last_with("p50_us", rig.run(mpirun(rig, rig.ranks(RANKS), program, transport)))


def heat(rig: Rig, command: list[str]) -> Figures:
    figures = last_with("heat", rig.run(command))
    return {"seconds": figures["seconds"], "digest": str(figures["heat"])}


def plate(rig: Rig, side: int) -> list[str]:
    """Rows, columns and steps, for about as long at any size."""
    return [str(side), str(side), str(max(1, round(rig.seconds * 2e9 / side**2)))]


def heat_on_mpi(rig: Rig, side: int, transport: str) -> Figures:
    program = [rig.built("fdsm-peer-heat"), *plate(rig, side)]
    return heat(rig, mpirun(rig, rig.ranks(RANKS), program, transport))


def heat_on_tiles(rig: Rig, side: int, program: str) -> Figures:
    with rig.folder() as folder:
        unprotected = [rig.built(program), *plate(rig, side), "0"]
        return heat(rig, [*rig.launcher(RANKS, folder), *unprotected])
