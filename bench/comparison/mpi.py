"""Programs on MPI, and the tiled stencil that is compared with one."""

import os

from .rig import Figures, Rig, last_with

RANKS = 16


def mpirun(rig: Rig, ranks: int, program: list[str], polling: bool, transport: str) -> list[str]:
    """Polling ranks get a core each, by taskset because Open MPI's own binding ignores the cores that we may
    use. Otherwise waiting ranks yield, which is far better if anything else runs on those cores.
    """
    command = [rig.installed("mpirun"), "--oversubscribe", "--bind-to", "none"]
    settings = ["pml ob1", f"btl {transport},self", "coll ^sm"]
    settings += ["btl_tcp_if_include lo", "oob_tcp_if_include lo"]
    for setting in [*settings, f"mpi_yield_when_idle {0 if polling else 1}"]:
        command += ["--mca", *setting.split()]
    if os.geteuid() == 0:
        command.append("--allow-run-as-root")
    cores = sorted(os.sched_getaffinity(0))
    for rank in range(ranks):
        pinned = ["taskset", "-c", str(cores[rank % len(cores)])] if polling else []
        command += ["-n", "1", *pinned, *program, ":"]
    return command[:-1]


def allreduce(rig: Rig, transport: str) -> Figures:
    program = [rig.built("fdsm-peer-allreduce"), str(rig.seconds), "1"]
    return last_with("p50_us", rig.run(mpirun(rig, rig.ranks(RANKS), program, True, transport)))


def heat(rig: Rig, command: list[str]) -> Figures:
    figures = last_with("heat", rig.run(command))
    return {"seconds": figures["seconds"], "digest": str(figures["heat"])}


def plate(rig: Rig, side: int) -> list[str]:
    """Rows, columns and steps, for about as long at any size."""
    return [str(side), str(side), str(max(1, round(rig.seconds * 2e9 / side**2)))]


def heat_on_mpi(rig: Rig, side: int, transport: str) -> Figures:
    program = [rig.built("fdsm-peer-heat"), *plate(rig, side)]
    return heat(rig, mpirun(rig, rig.ranks(RANKS), program, True, transport))


def heat_on_tiles(rig: Rig, side: int, program: str) -> Figures:
    with rig.folder() as folder:
        cluster = ["-n", str(rig.ranks(RANKS)), "--dir", str(folder / "cluster"), *rig.tuning()]
        unprotected = [rig.built(program), *plate(rig, side), "0"]
        return heat(rig, [rig.built("fdsm"), "run", *cluster, "--", *unprotected])
