"""Scenarios in which each fault meets leases that only pulses have renewed. They need ten nodes or more."""

import itertools
import time

from fdsm_rig.network import links
from fdsm_rig.system import Skipped, eventually, require

from ..clients import Puppet, Reply
from ..faults import Mend
from ..history import Code
from ..trial import Trial
from .staged import fresh_offset, require_rejected, ways_to_lose_a_host
from .timed import LONGEST_LEASE, LONGEST_WAIT

LEAST_PULSED = 10
TOP_OF_TREE = [0, 1, 2, 3, 4]


def begin(trial: Trial, cuts: bool = False) -> None:
    if trial.setup.nodes < LEAST_PULSED:
        raise Skipped(f"pulses need --nodes {LEAST_PULSED} or more")
    if cuts and not trial.cluster.network.can_cut:
        raise Skipped("it needs to cut links")
    trial.begin()


def await_quiet(trial: Trial, puppet: Puppet) -> None:
    """Until pulses have prolonged its node's leases for a whole lease, with none missed."""

    def quiet() -> bool:
        prolonged, roused = (puppet.do("counter", name) for name in ("leases_prolonged", "links_roused"))
        trial.wait_leases(1)
        return puppet.do("counter", "links_roused") == roused and (
            puppet.do("counter", "leases_prolonged") > prolonged > 0
        )

    eventually(quiet, "a node's links fell quiet")


def quiet_owner(trial: Trial) -> None:
    """The root of the pulses' tree, an inner node or a leaf is lost past its lease, and comes back."""
    begin(trial)
    cluster = trial.cluster
    places = (0, 1, cluster.members[-1])
    for index, (node, fault) in enumerate(itertools.product(places, ways_to_lose_a_host(trial))):
        owned, copied = fresh_offset(trial, 2 * index), fresh_offset(trial, 2 * index + 1)
        owner, heir = trial.puppet(node, mapped=True), trial.puppet(cluster.members[-2])
        old = heir.do("write", copied)
        owner.expect("load", copied, old)
        owner.do("write", owned)
        await_quiet(trial, owner)
        owner.do("store", owned)

        mend = trial.faults.strike(fault, node)
        values = {offset: heir.do("write", offset) for offset in (copied, owned)}
        owner.tell("load", copied)
        trial.wait_leases(0.2)
        mend()
        reply = owner.reply()
        require(reply.code is None or reply == Reply(Code.OK, values[copied]), f"an old copy gave {reply}")
        cluster.await_healthy()
        for reader, (offset, value) in itertools.product((heir, trial.puppet(node)), values.items()):
            reader.expect("read", offset, value)
        trial.recorders.close()
    trial.judge()


def quiet_split(trial: Trial) -> None:
    """Each part of a split has pulses of its own. Those of two keepers must renew no copy and no writer."""
    begin(trial, cuts=True)
    cluster = trial.cluster
    for index, with_root in enumerate((True, False)):
        # Three of the page's keepers are on the far side, and the root is not one of them.
        offsets = (fresh_offset(trial, number) for number in itertools.count(32 * index))
        offset = next(offset for offset in offsets if 0 not in cluster.where(offset).keepers)
        keepers = cluster.where(offset).keepers
        far = keepers[:3] + ([] if with_root else [0])
        near = cluster.others([0, *keepers])
        reader, owner = trial.puppet(near[-1], mapped=True), trial.puppet(near[0], mapped=True)
        heir, owned = trial.puppet(far[0]), offset ^ 4096
        reader.expect("load", offset, heir.do("write", offset))
        owner.do("write", owned)
        await_quiet(trial, reader)
        owner.do("store", owned)

        mend = trial.faults.cut(links(far, cluster.others(far)))
        trial.faults.counts["split"] += 1
        value, successor = heir.do("write", offset), heir.do("write", owned)
        reader.tell("load", offset)
        owner.tell("write", owned)
        require(not reader.has_replied(2 * trial.setup.lease), "a copy outlasted its lease")
        mend()
        require(reader.reply() == Reply(Code.OK, value), "the waiting load did not get the latest value")
        if (reply := owner.reply()).code == Code.OK:
            successor = reply.value  # Its store had been saved, so it only waited.
        else:
            require_rejected(owner, reply, mapped=True)
        cluster.await_healthy()
        heir.expect("read", owned, successor)
        trial.recorders.close()
    trial.judge()


def quiet_waits(trial: Trial) -> None:
    """An idle link is cut and then used; a node at the top of the tree fails. The bound holds. Timed."""
    begin(trial, cuts=True)
    cluster, faults = trial.cluster, trial.faults
    bound = LONGEST_WAIT * max(1, trial.setup.lease / LONGEST_LEASE)
    far = cluster.members[-1]

    def cut_link(node: int) -> Mend:
        return faults.cut(links([node], [far]))

    for index, (fault, node) in enumerate(
        zip(itertools.cycle((cut_link, faults.pause_host, faults.crash, faults.cut_off)), TOP_OF_TREE * 2)
    ):
        offset = fresh_offset(trial, index)
        owner, heir = trial.puppet(node, mapped=True), trial.puppet(far)
        heir.do("write", offset)
        owner.do("store", offset)
        value = owner.do("write", offset)
        await_quiet(trial, heir)
        trial.wait_leases(4)  # Idle links are put to sleep.
        mend = faults.strike(fault, node)
        began = time.monotonic()
        heir.expect("read", offset, value)
        heir.do("write", offset)
        wait = time.monotonic() - began
        figures = f"{fault.__name__} of node {node}: the wait was {wait:.2f} s"
        print(f"  {figures}")
        if wait > bound:
            trial.verdict.violations.append(f"bounded time: {figures}")
        mend()
        cluster.await_healthy()
        trial.recorders.close()
    trial.judge()
