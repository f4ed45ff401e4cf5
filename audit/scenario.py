"""One cluster under load, through a sequence of faults that follows from the seed."""

import json
import random
import signal
import time
from dataclasses import asdict, replace
from functools import partial
from itertools import cycle, product
from pathlib import Path

from aftermath import Aftermath
from check import check_files, count_faults
from cluster import STAMPED, Cluster
from errands import Errands
from fdsm_rig.layout import Layout
from fdsm_rig.system import IS_ROOT, Process, eventually, kill, send, starved
from history import CHECKPOINTS, NO_LENDING, NO_RESTORE, SECOND, Fault, read_history
from jobs import ENDING, ERRANDS, FAILING, MOVING, OPENING, SPARING
from moves import Moves
from reach import Reach
from report import Promise, Report

LAYOUTS = {"apart": Layout(7, 1), "local": Layout(1, 7), "crowd": Layout(72, 1, thinning=8),
           "packed": Layout(1, 72, thinning=8), "racks": Layout(7, 10, ranks=50),
           "six": Layout(7, 1, ranks=6), "tight": Layout(7, 1, memory="1M"), "watched": Layout(40, 1),
           "snug": Layout(7, 1, memory="4M"), "doubled": Layout(7, 1, ranks=11),
           "sparse": Layout(12, 1, ranks=3), "gateways": Layout(26, 3, thinning=8, singly=True),
           "paired": Layout(6, 2, ranks=8)}
VARIANTS = ("unlent", "varied", "unrestored", "plain")
# These take five hosts that have no rank, and no disk. Some shards stop while all the ranks' nodes are well.
LAPSING = {"pause-keepers": "pause-node", "split-keepers": "split", "kill-keepers": "kill-node"}
# How many hosts each fault takes. No more than two lose anything, and the next waits for a healthy cluster.
VICTIMS = {"kill-client": 2, "pause-client": 2, "kill": 2, "wipe": 2, "roll-back": 2, "pause-host": 2,
           "kill-one": 1, "pause-node": 1, "cut": 2, "deafen": 1, "cut-link": 2, "split": 3, "cut-three": 3,
           "pause-and-kill": 2, "stop-all": 2, "fill": 2, "kill-node": 2, "kill-under-pause": 2,
           "kill-and-copy": 2, "starve": 1, "starve-and-cut": 1, "wipe-in-turn": 6, "kill-twice": 2,
           "mute-and-kill": 1, "roll": 7, "fray": 1, "stay-away": 2, "kill-in-restart": 2,
           "relapse": 2, "abandon": 2, "kill-in-checkpoint": 2, "stand-still": 2,
           **dict.fromkeys([*FAILING, *SPARING, *MOVING], 2), **dict.fromkeys(LAPSING, 5),
           **dict.fromkeys(ERRANDS, 1)}
LOSING = ("kill", "wipe", "roll-back", "pause-and-kill", "stop-all", "corrupt", "retire", "fill",
          "wipe-in-turn", "mute-and-kill", "roll", "upgrade", "stay-away", "kill-in-restart", "forget",
          "kill-one")
UNDER_PAUSE = ("kill-under-pause", "kill-and-copy", "kill-twice")  # The programs outlive their node.
# Two hosts at a time, as soon as the cluster is healthy. If it said so too early, the last copies would go.
IN_TURN = {"wipe-in-turn": "wipe", "roll": "kill"}
# A firewall does not come between the nodes of one address.
CUTTING = ("cut", "deafen", "cut-link", "split", "cut-three", "starve-and-cut", "mute-and-kill", "fray",
           "cut-spares", "fail-apart")
ROLLING_BACK = ("roll-back", "stop-all")
QUIET_SECONDS, FINALE_SECONDS, GRACE_SECONDS, REPLACE_SECONDS = 5, 20, 15, 10
RELEASED = ("load", "job", "stencil")  # The workloads that the last release can run.
DUMPED = ("stencil", "tiles", "race", "arrays", "steps")
EARLIER = 100  # Added to the nodes' numbers in the load before an upgrade, which keeps its values apart.


class Scenario:
    def __init__(self, binaries: Path, folder: Path, name: str, seed: int, seconds: int) -> None:
        words = name.split("-")
        variant = words.pop() if words[-1] in VARIANTS else ""
        workload, self.durability, self.layout_name, *_ = *words, "apart"
        self.layout = replace(LAYOUTS[self.layout_name], lends=variant != "unlent")
        self.nodes = self.layout.nodes
        self.cluster = Cluster(binaries, folder, self.durability, workload, self.layout, variant)
        self.binaries = binaries
        self.seed, self.chance = seed, random.Random(f"{name} {seed}")
        self.until = time.monotonic() + seconds
        self.faults: list[Fault] = []
        self.report, self.reach = Report(), Reach()
        self.aftermath = Aftermath(self.cluster, self.report, self.chance)
        self.moves = Moves(self.aftermath, self.chance)
        self.errands = Errands(self.cluster, self.report, self.chance)

    def run(self, allowed: list[str], released: Path | None) -> Report:
        cluster = self.cluster
        released = released if self.durability == "disk" and cluster.workload in RELEASED else None
        if released:
            cluster.install(released)
        if cluster.workload in (*STAMPED, "rewind", "arrays"):
            cluster.start_nodes(self.nodes)
        cluster.start(self.nodes)
        if not cluster.becomes_healthy(self.until):
            raise RuntimeError(f"the cluster did not start: see {cluster.folder}")
        if released:
            self.upgrade()
        if not cluster.is_job:
            seconds = max(1, int(self.until - time.monotonic()))
            for node in self.nodes:
                cluster.programs[node] = cluster.record("load", node, f"load-{node}", seconds, self.seed,
                                                        self.layout.thinning)
        time.sleep(QUIET_SECONDS)
        if cluster.workload in ("job", "rewind"):
            self.await_checkpoint()  # Until then, what outsiders write becomes the job's initial state.
            for node in self.nodes:
                cluster.record("intrude", node, f"intrude-{node}", cluster.folder / "stop")
        if cluster.workload in STAMPED:
            cluster.await_pulse()
            if not (self.layout.lends and cluster.restores):
                cluster.note(NO_LENDING if cluster.restores else NO_RESTORE, time.time())
            for node in self.nodes:
                cluster.onlookers[node] = cluster.record("onlook", node, f"onlook-{node}", cluster.workload,
                                                         cluster.folder / "stop")
        if cluster.workload == "arrays":
            cluster.await_pulse()
            for node in self.nodes[::2]:
                cluster.record("peek", node, f"peek-{node}", cluster.folder / "stop")
        if cluster.workload == "steps":
            cluster.await_pulse()
            for node in self.nodes[:7:2]:
                cluster.onlookers[node] = cluster.record("glance", node, f"glance-{node}",
                                                         cluster.folder / "stop")
        self.harm(allowed)
        self.reach.add(cluster.counters())
        self.finish()
        self.errands.check_copies()
        histories = sorted(cluster.folder.glob("*.history"))
        report = check_files(histories, self.faults, 0, True)
        report.operations += self.report.operations
        for promise, found in self.report.violations.items():
            report.violations[promise] += found
        kinds = [fault.kind for fault in self.faults if fault.kind != "snapshot"]
        count_faults(report, self.faults)
        report.notes += [", ".join(kinds), str(self.reach)]
        if "stop-all" in kinds and not cluster.is_job and not cluster.disks:
            report.notes.append("without root, the power cut lost no unsynced writes")
        return report

    def await_checkpoint(self) -> None:
        while not any(op.kind in CHECKPOINTS for path in self.cluster.folder.glob("rank-*.history")
                      for op in read_history(path, 0)):
            if time.monotonic() > self.until:
                raise RuntimeError(f"the job did not start: see {self.cluster.folder}")
            time.sleep(0.2)

    def await_work(self) -> list[int]:
        """Returns the nodes that have no rank, once the job takes checkpoints with a node for each."""
        def spares() -> list[int] | None:
            self.cluster.await_pulse()
            idle = [node for node in self.nodes if not self.cluster.ranks_on(node)]
            return idle if len(idle) == len(self.nodes) - self.layout.ranks else None

        return eventually(spares, "each rank had a node of its own")

    def upgrade(self) -> None:
        """Lets the last release store something, cuts the power, and goes on with the build under audit."""
        cluster = self.cluster
        if cluster.is_job:
            self.await_checkpoint()
            time.sleep(QUIET_SECONDS)
        else:
            loads = [cluster.record("load", node, f"earlier-{node}", QUIET_SECONDS, self.seed, alias=EARLIER)
                     for node in self.nodes]
            for load in loads:
                load.wait("the load before the upgrade")
        cluster.install(self.binaries)
        self.inject("upgrade", [])

    def harm(self, allowed: list[str]) -> None:
        possible = {"stop-all": self.durability == "disk", "fill": bool(self.cluster.disks),
                    "starve": IS_ROOT, "starve-and-cut": IS_ROOT, "kill-in-restart": self.cluster.is_job,
                    "relapse": self.cluster.is_job, "kill-in-checkpoint": self.cluster.workload == "rewind",
                    "abandon": self.cluster.workload == "rewind" and self.durability == "disk"}
        stamped = self.cluster.workload in STAMPED
        possible |= dict.fromkeys(SPARING, stamped and len(self.nodes) >= self.layout.ranks + 2)
        possible |= dict.fromkeys(LAPSING, self.layout_name == "sparse")
        possible |= dict.fromkeys(FAILING, stamped and self.durability == "disk")
        possible["fail-unrestored"] &= self.cluster.is_varied
        possible["fail-early"] &= self.cluster.workload == "rumour" and self.cluster.restores
        possible["stand-still"] = self.cluster.workload == "rumour"
        if not self.cluster.restores:  # Any loss of a rank ends it.
            possible |= {kind: False for kind in VICTIMS if kind not in FAILING}
        possible |= dict.fromkeys(MOVING, self.cluster.workload == "arrays")
        possible |= dict.fromkeys(ERRANDS, self.cluster.workload == "steps")
        if self.layout.singly:
            possible |= dict.fromkeys(CUTTING, False)
        if self.layout.machines == 1:  # And a job's only launcher restarts every node, or dies with them all.
            possible |= dict.fromkeys([*CUTTING, *SPARING], False)
            possible |= {kind: False for kind in LOSING if self.cluster.is_job and kind not in ENDING}
        kinds = [kind for kind in allowed if possible.get(kind, True)]
        # Without disks a job can fail only at first, while no node would end with its launcher.
        failing = FAILING[:2] if self.durability != "disk" else [kind for kind in FAILING if possible[kind]]
        opening = [*(kind for kind in SPARING if possible[kind]), *failing] if stamped else []
        if self.cluster.workload == "rumour" and self.layout_name != "apart":  # Other faults get the time.
            opening = [kind for kind in [*LAPSING, *LAPSING] if possible[kind]]
        plan = [kind for kind in opening if kind in allowed]
        while (plan or kinds) and time.monotonic() < self.until - FINALE_SECONDS:
            plan = plan or self.shuffled(kinds)
            kind = plan.pop()
            nodes = self.layout.pick(self.chance, VICTIMS[kind])
            # `fdsm cluster up` gives a node a session, and so a share of every core. `fdsm node` does not.
            if kind.startswith("starve") and not self.cluster.is_job and not self.inject("kill-node", nodes):
                return
            if not self.inject(kind, nodes):
                return
        if self.cluster.is_job:  # A launcher that has not rejoined by the job's end waits for the next job.
            time.sleep(max(0, self.until - time.monotonic()))
        else:  # Last, as damage may stay unnoticed, and a retired host stays away.
            kind = "corrupt" if self.durability == "disk" else "retire"
            self.inject("forget" if self.cluster.is_varied else kind, self.layout.pick(self.chance, 2))

    def shuffled(self, kinds: list[str]) -> list[str]:
        """The last comes first. Where a job is moved, every other fault does that."""
        moves = [kind for kind in kinds if kind in (*MOVING, *ERRANDS)]
        rest = [kind for kind in kinds if kind not in moves]
        rest = self.chance.sample(rest, len(rest))
        return [kind for pair in zip(cycle(rest), moves * len(rest)) for kind in pair] or rest + moves

    def note(self, kind: str, nodes: list[int], start: float) -> None:
        struck = self.cluster.launched_with(nodes) if kind in (*LOSING, "pause-host") else nodes
        beside = [node for node in struck if node not in nodes]
        self.faults.append(Fault(kind, nodes, start * SECOND, time.time() * SECOND, beside))
        with (self.cluster.folder / "faults.json").open("a") as file:
            print(json.dumps(asdict(self.faults[-1])), file=file)

    def inject(self, kind: str, nodes: list[int]) -> bool:
        cluster = self.cluster
        witness = self.chance.choice([node for node in self.nodes if node not in nodes] or nodes)
        witness = len(self.nodes) if kind == "retire" else witness  # The host that comes in their place.
        seconds = self.chance.choice([0.7, 1.6, 2.5, 3.5, 4.5])
        if kind in SPARING or kind in LAPSING:
            nodes = self.chance.sample(self.await_work(), VICTIMS[kind])
        if kind != "upgrade":
            self.reach.add(cluster.counters())
        if kind in FAILING or cluster.workload == "rumour":
            cluster.await_pulse(times=1)
            time.sleep(self.chance.uniform(0, 0.9))
        # A restore would hide what the fault has taken back, so the next attempt waits for an inspection.
        inspects = cluster.workload == "rumour" and kind not in ENDING
        if inspects:
            (cluster.folder / "dawdle").touch()
        if kind in ROLLING_BACK:
            start = time.time()
            for node in nodes:
                cluster.snapshot(node)
            self.note("snapshot", nodes, start)
            time.sleep(2)
        harm = LAPSING.get(kind, kind.removesuffix("-spares"))
        self.errands.check_copies()
        if cluster.workload == "steps":  # Long enough for habits, and to lose more work than is allowed.
            time.sleep(self.chance.uniform(0, 4))
        dump, frozen = None, []
        if cluster.workload in DUMPED and kind not in (*OPENING, "lose-disks"):
            dump = cluster.dump(f"dump-{len(self.faults)}")
            # It would keep a disk from being unmounted.
            if cluster.workload == "race" and (harm not in LOSING or not cluster.disks):
                frozen = cluster.freeze_dump(dump, f"dump-{len(self.faults)}")
            time.sleep(self.chance.choice([0, 0.1, 0.6]))
        start = time.time()
        if kind in FAILING:
            self.aftermath.fail(kind, nodes)
        elif kind in MOVING:
            self.moves.make(kind, nodes)
        elif kind in ERRANDS:
            self.errands.run(kind, nodes)
        elif kind == "relapse":
            self.relapse(nodes)
        elif kind == "kill-in-checkpoint":
            self.kill_in_checkpoints(nodes)
        elif kind == "stand-still":  # No program will save a page, so the inspection must have that done.
            clients = cluster.clients(self.nodes)
            send(clients, signal.SIGSTOP)
            self.aftermath.inspect()
            send(clients, signal.SIGCONT)
        elif kind == "abandon":
            self.abandon(seconds)
        elif harm in LOSING:
            self.stop_hosts(harm, nodes, seconds)
        else:
            self.disturb(harm, nodes, seconds)
        time.sleep(1)
        healthy = cluster.becomes_healthy(self.until + GRACE_SECONDS)
        self.note(kind, self.nodes if kind in ENDING else nodes, start)
        self.report.expect(Promise.RECOVERY, healthy, "never healthy again", self.faults[-1])
        if inspects:
            if healthy:
                self.aftermath.inspect()
            (cluster.folder / "dawdle").unlink()
        elif cluster.is_job:
            time.sleep(2)  # So that the next fault finds the job at work.
            send(frozen, signal.SIGCONT)
            if dump and kind in ("kill-client", "pause-client"):
                status = dump.wait("a dump")
                self.report.expect(Promise.RECOVERY, status == 0, "its dump failed", self.faults[-1])
            elif dump and frozen:
                dump.has_ended(within=1)
        elif kind in LOSING:
            sweep = cluster.record("sweep", witness, f"sweep-{len(self.faults)}")
            if kind == "upgrade":
                sweep.wait("the sweep after the upgrade")
            time.sleep(1)
        return healthy

    def restart_job(self) -> None:
        """Returns as soon as a new rank runs."""
        def ranks() -> list[Process]:
            return [rank for node in self.nodes for rank in self.cluster.ranks_on(node)]

        kill(eventually(ranks, "ranks ran"))
        eventually(ranks, "the job restarted", interval=0.002)

    def relapse(self, nodes: list[int]) -> None:
        """Attempts end in a row: before their restore, in it, or in their first steps and checkpoints."""
        for node in [*nodes[:1], None, *nodes[-1:], None]:
            self.restart_job()
            time.sleep(self.chance.uniform(0, 0.6) ** 2)
            if node is not None:
                self.cluster.bounce([node], False)

    def kill_in_checkpoints(self, nodes: list[int]) -> None:
        """Rank 0 kills each as an overlapped checkpoint starts, so the survivors go back two steps."""
        cluster = self.cluster
        draft, victim = cluster.folder / "draft", cluster.folder / "victim"
        for node in [nodes[0], nodes[-1]] * 2:
            draft.write_text(str(eventually(partial(cluster.node_process, node), "its node ran").pid))
            draft.replace(victim)
            eventually(lambda: not victim.exists(), "a checkpoint was started")
            time.sleep(1)

    def abandon(self, seconds: float) -> None:
        """Outsiders write between two jobs, on nodes that still have the first one's pages."""
        cluster = self.cluster
        launchers = list(cluster.programs.values())
        send(launchers, signal.SIGSTOP)
        kill([*launchers, *cluster.below_programs(self.nodes)])
        cluster.start_nodes(self.nodes)
        time.sleep(seconds)
        cluster.start(self.nodes)

    def stop_hosts(self, kind: str, nodes: list[int], seconds: float) -> None:
        cluster = self.cluster
        if kind == "retire":
            cluster.add_host()
            cluster.ask("cluster", "retire", *nodes)
            time.sleep(3)  # Nodes take up a changed host list within about a second.
            if cluster.becomes_healthy(self.until):
                cluster.kill(nodes)
            return
        if kind in IN_TURN:
            two = 2 * self.layout.unit
            for first in range(0, len(nodes), two):
                if first:
                    time.sleep(1)
                    if not cluster.becomes_healthy(self.until + GRACE_SECONDS):
                        return
                self.stop_hosts(IN_TURN[kind], nodes[first:first + two], 0)
            return
        if kind == "fill":
            for node in nodes:
                cluster.disks[node].fill()
            time.sleep(seconds + 2)
            for node in nodes:
                cluster.disks[node].make_room()
        if kind == "kill-in-restart":  # Before the new ranks restore, or while they do.
            self.restart_job()
            time.sleep(seconds / 40)
        if kind == "pause-and-kill":
            send(cluster.node_processes(nodes), signal.SIGSTOP)
            time.sleep(0.5)
        if kind == "mute-and-kill":  # It dies with some peers told of its last acts, and others not.
            deaf = self.chance.sample(sorted(set(self.nodes) - set(nodes)), 2)
            cluster.network.cut_only(product(nodes, deaf))
            time.sleep(seconds / 15)
        down = self.nodes if kind in ENDING else nodes
        cluster.kill(down)
        cluster.network.cut_only([])
        for node in nodes:
            if kind == "wipe":
                cluster.wipe(node)
            elif kind in ROLLING_BACK:
                cluster.roll_back(node)
            elif kind == "corrupt":
                cluster.corrupt(node, random.Random(self.seed + node))
            if cluster.disks:
                cluster.disks[node].settle()
        time.sleep(seconds)
        if kind == "stay-away":  # Until other hosts have taken their places, and their disks are out of date.
            time.sleep(REPLACE_SECONDS)
            cluster.becomes_healthy(self.until)
        if kind == "forget":  # The others wait for them after the power cut, until they are told not to.
            cluster.start(node for node in down if node not in nodes)
            time.sleep(seconds)
            cluster.ask("cluster", "forget", *nodes, "--yes")
        else:
            cluster.start(down)

    def disturb(self, kind: str, nodes: list[int], seconds: float) -> None:
        cluster, others = self.cluster, [node for node in self.nodes if node not in nodes]
        victims = {"pause-client": cluster.clients, "pause-node": cluster.node_processes,
                   "pause-host": cluster.host_processes,
                   **dict.fromkeys(UNDER_PAUSE, cluster.clients)}.get(kind)
        paused = victims(nodes) if victims else []
        alone = [(a, b) for a, b in product(self.nodes, repeat=2) if a != b and {a, b} & set(nodes)]
        frayed = self.chance.sample(others, len(others) // 3) if kind == "fray" else []
        lost = {"cut": alone, "cut-three": alone, "deafen": list(product(others, nodes)),
                "cut-link": list(product(nodes, nodes)),
                "fray": [*product(nodes, frayed), *product(frayed, nodes)],
                "split": [*product(nodes, others), *product(others, nodes)]}
        cluster.network.cut_only(lost.get(kind, []))
        if kind == "kill-client":
            send(cluster.clients(nodes), signal.SIGKILL)
        send(paused, signal.SIGSTOP)
        if kind == "kill-twice":  # The second successor must not vouch for the first node's programs.
            cluster.bounce(nodes, False)
            time.sleep(0.08)
        if kind == "kill-node" or kind in UNDER_PAUSE:
            cluster.bounce(nodes, kind == "kill-and-copy")
            seconds /= 4  # So that some programs wake within the dead node's lease, and some after it.
        with starved(cluster.node_processes(nodes) if kind.startswith("starve") else []):
            time.sleep(seconds)
            if kind == "starve-and-cut":
                cluster.network.cut_only(alone)
                time.sleep(3)
        send(paused, signal.SIGCONT)
        cluster.network.cut_only([])

    def finish(self) -> None:
        cluster = self.cluster
        (cluster.folder / "stop").touch()
        while time.monotonic() < self.until + GRACE_SECONDS:
            if all(program.status() is not None for program in cluster.programs.values()):
                break
            time.sleep(0.2)
        statuses = [program.status() for program in cluster.programs.values()]
        self.report.expect(Promise.RECOVERY, set(statuses) == {0}, f"the programs ended with {statuses}")
        if cluster.workload in STAMPED and self.durability == "disk" and set(statuses) == {0}:
            self.aftermath.finished()
        send(cluster.host_processes(self.nodes), signal.SIGKILL)
